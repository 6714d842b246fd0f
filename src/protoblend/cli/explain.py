"""`protoblend explain`."""

from typing import TYPE_CHECKING, Annotated

import typer

from protoblend.cli.options import ClusterOption, JsonOption, call_cluster
from protoblend.cli.output import format_count, print_json, print_line, print_table

if TYPE_CHECKING:
    from protoblend.protocol.admin import SiteExplanation
    from protoblend.protocol.explanations import ClassExplanation


def explain_site(
    site_id: Annotated[str, typer.Argument(metavar="SITE_ID")],
    cluster: ClusterOption,
    peer_count: Annotated[
        int, typer.Option("--peers", min=1, help="The peers to show for each class.")
    ] = 3,
    as_json: JsonOption = False,
) -> None:
    """Show a site's receipts and the peers behind its blend."""
    explanation = call_cluster(cluster, lambda client: client.explain_site(site_id))
    if as_json:
        print_json(explanation)
        return
    site = explanation.site
    print_line(f"Site {site.site_id}")
    if site.revoked:
        print_line("Its token is revoked.")
    if site.excluded:
        print_line("It is excluded: it gets blends, but is nobody's peer.")
    if explanation.tags:
        print_line("Tags: " + ", ".join(f"{key}={tag}" for key, tag in explanation.tags.items()))
    if explanation.receipts:
        print_line()
        print_table(
            ["ROUND", "SEQUENCE", "UPLOAD_DIGEST"],
            ([row.round, row.sequence, row.digest] for row in explanation.receipts),
        )
    print_line()
    if site.latest_round is None:
        print_line("It has no blend yet: it took part in no round that this cluster has closed.")
    elif explanation.is_redacted:
        print_line("Only an admin sees its samples and peers, because they show its labels.")
    elif not explanation.classes:
        print_line(f"Its latest round, {site.latest_round}, is past retention or has no classes.")
    else:
        _print_blend(explanation, peer_count)


def _print_blend(explanation: "SiteExplanation", peer_count: int) -> None:
    print_line(
        f"Blend of round {explanation.site.latest_round} "
        f"(strategy {explanation.strategy}, space {explanation.space})"
    )
    print_table(
        ["CLASS", "OWN_SAMPLES", "SUPPORT", "PEERS_BY_WEIGHT"],
        (
            [
                row.label,
                explanation.sample_counts.get(row.label),
                None if row.unfilled_reason else f"{row.support:.1f}",
                _describe_peers(row, peer_count),
            ]
            for row in explanation.classes
        ),
    )


def _describe_peers(row: "ClassExplanation", peer_count: int) -> str:
    if row.unfilled_reason:
        return f"unfilled: {row.unfilled_reason}"
    shown_peers = row.peers[:peer_count]
    parts = [f"{peer.site_id} {peer.weight:.1%}" for peer in shown_peers]
    if other_count := max(row.peer_count, len(row.peers)) - len(shown_peers):
        other_weight = max(1 - sum(peer.weight for peer in shown_peers), 0)
        parts.append(f"{format_count(other_count, 'other')} {other_weight:.1%}")
    return ", ".join(parts)
