"""`protoblend rounds`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from protoblend.admin.errors import AdminError
from protoblend.cli.options import (
    CLUSTER_OPTION,
    ClusterOption,
    JsonOption,
    ParametersOption,
    call_cluster,
    create_group,
)
from protoblend.cli.output import format_count, format_time, print_json, print_line, print_table

if TYPE_CHECKING:
    from protoblend.admin.client.api import AdminClient
    from protoblend.admin.exports import RoundExport

app = create_group("List, close, export, verify and replay rounds.")

ClosedRoundOption = Annotated[
    int | None,
    typer.Option("--round", min=1, help="A closed round.  [default: the newest with uploads]"),
]


@app.command("list")
def list_rounds(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """List the retained rounds, the open one last."""
    summaries = call_cluster(cluster, lambda client: client.list_rounds())
    if as_json:
        print_json(summaries)
        return
    print_table(
        ["ROUND", "STATE", "STRATEGY", "SITES", "UPLOADS", "CLOSES_AT", "CLOSED_AT"],
        (
            [
                *(row.round, row.state, row.strategy, row.site_count, row.upload_count),
                *(format_time(row.closes_at), format_time(row.closed_at)),
            ]
            for row in summaries
        ),
    )


@app.command("close")
def close_round(
    cluster: ClusterOption,
    round_number: Annotated[
        int | None,
        typer.Option("--round", min=1, help="Close only this round, if it is still open."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Close the open round now. The next round opens at once."""
    if round_number is None:
        round_number = call_cluster(cluster, lambda client: client.get_current_round()).round
    current = call_cluster(cluster, lambda client: client.close_round(round_number))
    if as_json:
        print_json(
            {"closed_round": round_number, "round": current.round, "closes_at": current.closes_at}
        )
    else:
        print_line(f"Round {round_number} is closed. Round {current.round} is open.")


@app.command("export")
def export_round(
    cluster: ClusterOption,
    round_number: ClosedRoundOption = None,
    output: Annotated[
        Path | None,
        typer.Option("--output", "-o", metavar="FILE", help="[default: round-ROUND.zip]"),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Save a round's receipts, uploads and blend digests in one file."""
    from protoblend.admin import exports

    number = round_number or call_cluster(cluster, exports.find_latest_round)
    path = output or Path(f"round-{number}.zip")
    manifest = call_cluster(cluster, lambda client: exports.export_round(client, number, path))
    site_count = len(manifest.get_effective_digests())
    if as_json:
        print_json({"round": number, "site_count": site_count, "path": str(path)})
    else:
        print_line(f"Wrote round {number} ({format_count(site_count, 'site')}) to {path}.")


@app.command("verify")
def verify_round(
    file: Annotated[
        Path | None, typer.Argument(metavar="[FILE]", help="An export to verify offline.")
    ] = None,
    cluster: Annotated[Path | None, CLUSTER_OPTION] = None,
    round_number: ClosedRoundOption = None,
    sample: Annotated[
        int | None, typer.Option(min=1, metavar="N", help="Check only N random sites.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Recompute a round's blends here, and compare them.

    They are compared with every node's, or with an export's. The exit status is 1 if any differs.
    """
    from protoblend.admin import exports, verification

    if file is not None:
        result = verification.verify_export(_load_export(file, round_number), sample)
    elif cluster is not None:
        number = round_number or call_cluster(cluster, exports.find_latest_round)
        result = call_cluster(
            cluster, lambda client: verification.verify_round(client, number, sample)
        )
    else:
        raise AdminError("nothing to verify; pass --cluster DIR or an exported FILE")
    if as_json:
        print_json(result)
    else:
        checked = f"{result.checked_site_count:,} of {format_count(result.site_count, 'blend')}"
        print_line(f"Round {result.round}: recomputed {checked}.")
        print_line(f"Input digest: {result.input_digest}")
        for source, site_ids in result.mismatches.items():
            difference = f"{len(site_ids):,} DIFFER, such as {', '.join(site_ids[:5])}"
            print_line(f"{source}: {difference if site_ids else 'all identical'}")
        for name in result.unchecked_nodes:
            print_line(f"{name}: not ready, so not checked")
    raise typer.Exit(0 if result.is_verified else 1)


@app.command("replay")
def replay_round(
    file: Annotated[
        Path | None, typer.Argument(metavar="[FILE]", help="An export, instead of a cluster.")
    ] = None,
    cluster: Annotated[Path | None, CLUSTER_OPTION] = None,
    round_number: ClosedRoundOption = None,
    strategy: Annotated[
        Literal["peer", "fedapa", "fedproto"] | None, typer.Option(help="Default: the round's.")
    ] = None,
    parameters: ParametersOption = None,
    sample: Annotated[int, typer.Option(min=1, metavar="N", help="Compare N sites.")] = 100,
    as_json: JsonOption = False,
) -> None:
    """Recompute a round here with other settings, and show whose peers and classes would change."""
    import asyncio

    from protoblend.admin import exports, replay

    options = strategy, parameters or [], sample

    async def replay_stored_round(client: "AdminClient") -> replay.Replay:
        number = round_number or await exports.find_latest_round(client)
        manifest = await client.get_manifest(number)
        return await replay.replay_round(
            manifest, lambda site_ids: client.get_uploads(number, site_ids), *options
        )

    if file is not None:
        export = _load_export(file, round_number)
        result = asyncio.run(
            replay.replay_round(
                export.manifest, lambda _: asyncio.sleep(0, export.uploads), *options
            )
        )
    elif cluster is not None:
        result = call_cluster(cluster, replay_stored_round)
    else:
        raise AdminError("nothing to replay; pass --cluster DIR or an exported FILE")
    if as_json:
        print_json(result)
        return
    compared_count = sum(cohort.site_count for cohort in result.cohorts)
    sites = f"{compared_count:,} of {format_count(result.site_count, 'site')}"
    print_line(f"Round {result.round} with the strategy {result.strategy}: compared {sites}.")
    print_table(
        [
            *("ROOM_TYPE", "HARDWARE", "SITES", "OTHER_PEERS", "MOVED_WEIGHT"),
            *("GAINED_CLASSES", "LOST_CLASSES"),
        ],
        (
            [
                *(row.room_type or None, row.hardware or None, row.site_count),
                *(len(row.changed_site_ids), f"{row.moved_weight:.0%}"),
                *(row.gained_class_count, row.lost_class_count),
            ]
            for row in result.cohorts
        ),
    )


def _load_export(file: Path, round_number: int | None) -> "RoundExport":
    from protoblend.admin.exports import load_export

    export = load_export(file)
    if round_number not in (None, export.manifest.record.round):
        raise AdminError(f"{file} holds round {export.manifest.record.round}, not {round_number}")
    return export
