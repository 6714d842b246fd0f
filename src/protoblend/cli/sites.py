"""`protoblend sites`."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from protoblend.admin.errors import AdminError
from protoblend.cli.options import ClusterOption, JsonOption, call_cluster, create_group
from protoblend.cli.output import (
    format_count,
    format_time,
    print_json,
    print_line,
    print_table,
)

if TYPE_CHECKING:
    from protoblend.admin.client.api import AdminClient
    from protoblend.protocol.admin import Cohort, SiteAction

app = create_group("Enroll sites and manage their tokens.")

SitesArgument = Annotated[list[str] | None, typer.Argument(metavar="[SITE_ID]...")]
FileOption = Annotated[
    Path | None, typer.Option(metavar="SITES.csv", help="A CSV file with a site_id column.")
]

# The help text of each action and its past participle.
_ACTIONS: "dict[SiteAction, tuple[str, str]]" = {
    "revoke": ("Withdraw sites' tokens and uploads. `enroll` gives them new tokens.", "revoked"),
    "exclude": ("From the open round on, make sites nobody's peer.", "excluded"),
    "include": ("From the next round on, undo `exclude`.", "included"),
}


@app.command("list")
def list_sites(
    cluster: ClusterOption,
    prefix: Annotated[str, typer.Option(metavar="TEXT", help="How the identifier starts.")] = "",
    room_type: Annotated[str | None, typer.Option(metavar="TAG", help="As enrolled.")] = None,
    hardware: Annotated[str | None, typer.Option(metavar="TAG", help="As enrolled.")] = None,
    revoked: Annotated[bool | None, typer.Option(help="Its token is revoked.")] = None,
    excluded: Annotated[bool | None, typer.Option(help="It is nobody's peer.")] = None,
    silent: Annotated[
        bool | None, typer.Option(help="It is in neither the open nor the newest closed round.")
    ] = None,
    shown_to: Annotated[
        str | None, typer.Option(metavar="OPERATOR", help="That operator may have its token.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """List the enrolled sites that match every given filter."""
    from protoblend.protocol.admin import SiteFilter

    site_filter = SiteFilter(
        prefix=prefix,
        room_type=room_type,
        hardware=hardware,
        revoked=revoked,
        excluded=excluded,
        silent=silent,
        shown_to=shown_to,
    )
    sites = call_cluster(cluster, lambda client: client.list_sites(site_filter))
    if as_json:
        print_json(sites)
        return
    print_table(
        ["SITE_ID", "REVOKED", "EXCLUDED", "LATEST_ROUND", "ROOM_TYPE", "HARDWARE"],
        (
            [
                *(site.site_id, site.revoked, site.excluded, site.latest_round),
                *(site.room_type or None, site.hardware or None),
            ]
            for site in sites
        ),
    )


@app.command("enroll")
def enroll_sites(
    cluster: ClusterOption,
    site_ids: SitesArgument = None,
    file: FileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Enroll sites and print their tokens. An enrolled site keeps its token.

    The file's room_type and hardware columns are kept in the inventory.
    """
    sites = _collect_sites(site_ids, file, keeps_tags=True)

    async def enroll(client: "AdminClient") -> dict[str, str]:
        cohorts = {
            site_id: tags for site_id, tags in sites.items() if tags.room_type or tags.hardware
        }
        tokens = await client.change_sites(sites, "enroll", cohorts)
        await client.save_registry()
        return tokens

    _print_tokens(call_cluster(cluster, enroll), as_json)


@app.command("delete")
def delete_sites(
    cluster: ClusterOption,
    site_ids: SitesArgument = None,
    file: FileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Delete sites from the inventory. Their tokens stop working, and no later blend uses them."""
    import msgspec

    all_ids = list(_collect_sites(site_ids, file))
    deletion = call_cluster(cluster, lambda client: client.delete_sites(all_ids))
    if as_json:
        print_json({"deleted": all_ids, **msgspec.structs.asdict(deletion)})
        return
    print_line(f"Deleted {format_count(len(all_ids), 'site')}.")
    for noun, expiry_time in (
        ("uploads", deletion.uploads_expire_at),
        ("receipts", deletion.receipts_expire_at),
    ):
        if expiry_time is None:
            print_line(f"The nodes retain none of their {noun}.")
        else:
            print_line(f"Retention ends their {noun} by {format_time(expiry_time)}.")
    print_line("Earlier backups and exports keep what they hold.")


@app.command("rotate")
def rotate_tokens(
    cluster: ClusterOption,
    site_ids: SitesArgument = None,
    file: FileOption = None,
    shown_to: Annotated[
        str | None,
        typer.Option(metavar="OPERATOR", help="Every site whose token that operator may have."),
    ] = None,
    keep_uploads: Annotated[
        bool,
        typer.Option(
            "--keep-uploads", help="Withdraw no upload. Use it only if no old token has leaked."
        ),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Print new tokens for sites, and withdraw their old tokens and uploads."""
    from protoblend.control.state.commands import FEATURE_LEVEL_0_4_0
    from protoblend.protocol.admin import SiteFilter

    if keep_uploads:
        # A node of 0.3.1 would refuse an unknown field, without the cause.
        level = call_cluster(cluster, lambda client: client.get_versions()).current.feature_level
        if level < FEATURE_LEVEL_0_4_0:
            raise AdminError(
                f"--keep-uploads needs feature level {FEATURE_LEVEL_0_4_0}, but the cluster has "
                f"level {level}; upgrade every node to 0.4.0 first"
            )
    if shown_to is None:
        all_ids = list(_collect_sites(site_ids, file))
    elif site_ids or file:
        raise AdminError("--shown-to selects the sites, so it takes no SITE_ID or --file")
    else:
        site_filter = SiteFilter(shown_to=shown_to)
        sites = call_cluster(cluster, lambda client: client.list_sites(site_filter))
        if not (all_ids := [site.site_id for site in sites]):
            raise AdminError(f"no valid site token was shown to operator {shown_to!r}")
    tokens = call_cluster(
        cluster,
        lambda client: client.change_sites(
            all_ids, "rotate", rotated_for=shown_to, keep_uploads=keep_uploads
        ),
    )
    _print_tokens(tokens, as_json)
    if shown_to is not None:
        # Until the tokens are written, a repeated command must select the same sites.
        sys.stdout.flush()
        call_cluster(cluster, lambda client: client.finish_rotation(shown_to))


def _register_action(action: "SiteAction", help_text: str, participle: str) -> None:
    @app.command(action, help=help_text)
    def change_sites(
        cluster: ClusterOption,
        site_ids: SitesArgument = None,
        file: FileOption = None,
        as_json: JsonOption = False,
    ) -> None:
        all_ids = list(_collect_sites(site_ids, file))
        call_cluster(cluster, lambda client: client.change_sites(all_ids, action))
        if as_json:
            print_json({participle: all_ids})
        else:
            print_line(f"{participle.capitalize()} {format_count(len(all_ids), 'site')}.")


def _collect_sites(
    site_ids: list[str] | None, file: Path | None, *, keeps_tags: bool = False
) -> "dict[str, Cohort]":
    from protoblend.admin.provisioning.site_list import read_sites
    from protoblend.protocol.admin import Cohort

    sites = dict.fromkeys(site_ids or [], Cohort()) | (
        read_sites(file, keeps_tags=keeps_tags) if file else {}
    )
    if not sites:
        raise AdminError("no site was given; pass SITE_ID arguments or --file SITES.csv")
    return sites


def _print_tokens(tokens: dict[str, str], as_json: bool) -> None:
    if as_json:
        print_json(tokens)
    else:
        print("\n".join(map(",".join, [("site_id", "token"), *tokens.items()])))


for _action, _description in _ACTIONS.items():
    _register_action(_action, *_description)
