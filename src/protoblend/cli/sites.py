"""`protoblend sites`."""

import shlex
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from protoblend.admin.errors import AdminError
from protoblend.cli import site_settings
from protoblend.cli.column_options import IgnoredColumnsOption
from protoblend.cli.options import ClusterOption, JsonOption, call_cluster, call_fleet, create_group
from protoblend.cli.output import (
    format_count,
    format_time,
    print_json,
    print_line,
    print_table,
)
from protoblend.cli.site_settings import SitesArgument

if TYPE_CHECKING:
    from protoblend.admin.client.api import AdminClient
    from protoblend.admin.client.fleet import FleetClient
    from protoblend.protocol.admin import SiteAction
    from protoblend.protocol.site_health import HealthPage, SiteHealth

app = create_group("Enroll sites and manage their tokens and settings.")
app.command("configure")(site_settings.configure_sites)
app.add_typer(site_settings.join_token_app, name="join-token")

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
    health: Annotated[
        bool, typer.Option("--health", help="Show what each site's latest closed round reports.")
    ] = False,
    pending: Annotated[
        bool | None, typer.Option(help="It has not reported its settings. Implies --health.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """List the enrolled sites that match every given filter."""
    from protoblend.protocol.site_health import HealthFilter

    site_filter = HealthFilter(
        prefix=prefix,
        room_type=room_type,
        hardware=hardware,
        revoked=revoked,
        excluded=excluded,
        silent=silent,
        shown_to=shown_to,
        pending=pending,
    )

    async def list_health(client: "FleetClient") -> "list[HealthPage]":
        return [page async for page in client.iterate_health_pages(site_filter)]

    if health or pending is not None:
        pages = call_fleet(cluster, "--health", list_health)
        if as_json:
            print_json([site for page in pages for site in page.sites])
        else:
            _print_health(pages)
        return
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


def _format_status(site: "SiteHealth", newest_round: int | None) -> str | None:
    """The status of a site that missed `newest_round` is out of date."""
    if site.revoked:
        return "revoked"
    if not site.latest_round or site.latest_round >= (newest_round or 0):
        return site.status
    return f"silent (was {site.status})" if site.status else "silent"


def _print_health(pages: "list[HealthPage]") -> None:
    import functools

    format_settings = functools.cache(site_settings.format_settings)
    print_table(
        [
            *("SITE_ID", "ROOM_TYPE", "HARDWARE", "STATUS", "ERROR", "GAIN", "MODE", "LABELS"),
            *("VERSION", "LATEST_ROUND", "PENDING_SETTINGS"),
        ],
        (
            [
                *(site.site_id, site.room_type or None, site.hardware or None),
                _format_status(site, page.round),
                *(None if value is None else f"{value:z.2f}" for value in (site.error, site.gain)),
                *(site.mode, site.label_count, site.version, site.latest_round),
                format_settings(site.settings) or "unset" if site.has_pending_settings else None,
            ]
            for page in pages
            for site in page.sites
        ),
    )


@app.command("enroll")
def enroll_sites(
    cluster: ClusterOption,
    site_ids: SitesArgument = None,
    file: FileOption = None,
    ignored_columns: IgnoredColumnsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Enroll sites and print their tokens. An enrolled site keeps its token.

    The file's room_type, hardware, mode and capacity columns become the sites' settings.
    """
    import contextlib

    from protoblend.admin.client.fleet import FleetClient, create_fleet_client
    from protoblend.admin.provisioning.site_list import collect_sites
    from protoblend.protocol.admin import Cohort
    from protoblend.protocol.errors import ProblemError

    sites = collect_sites(site_ids, file, ignored_columns or [])
    cohorts = {
        site_id: Cohort(row.room_type, row.hardware)
        for site_id, row in sites.items()
        if row.room_type or row.hardware
    }
    changes = {site_id: row for site_id, row in sites.items() if row.mode or row.capacity}

    async def enroll(client: "AdminClient") -> dict[str, str]:
        fleet = FleetClient(client)
        if changes:
            await create_fleet_client(client, "a mode or capacity column")
        # A node of 0.3.1 cannot list the room types.
        with contextlib.suppress(ProblemError):
            await site_settings.warn_about_room_types(fleet, cohorts.values())
        tokens = await client.change_sites(sites, "enroll", cohorts)
        await (fleet.configure_sites(changes) if changes else client.save_registry())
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

    all_ids = _list_site_ids(site_ids, file)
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
    from protoblend.admin.client.fleet import create_fleet_client
    from protoblend.protocol.admin import SiteFilter
    from protoblend.protocol.errors import ProblemError

    if keep_uploads:
        call_cluster(cluster, lambda client: create_fleet_client(client, "--keep-uploads"))
    if shown_to is None:
        all_ids = _list_site_ids(site_ids, file)
    elif site_ids or file:
        raise AdminError("--shown-to selects the sites, so it takes no SITE_ID or --file")
    else:
        site_filter = SiteFilter(shown_to=shown_to)
        sites = call_cluster(cluster, lambda client: client.list_sites(site_filter))
        if not (all_ids := [site.site_id for site in sites]):
            raise AdminError(f"no valid site token was shown to operator {shown_to!r}")
    try:
        tokens = call_cluster(
            cluster,
            lambda client: client.change_sites(
                all_ids, "rotate", rotated_for=shown_to, keep_uploads=keep_uploads
            ),
        )
    except ProblemError as error:
        if error.code.status < 500 or shown_to is not None:
            raise
        arguments = [*(site_ids or ()), *(("--file", str(file)) if file else ())]
        command = shlex.join(
            ["protoblend", "sites", "enroll", *arguments, "--cluster", str(cluster)]
        )
        raise AdminError(
            f"{error}. The rotation may have withdrawn the old tokens. `{command}` prints the "
            "valid ones; if they are unchanged, repeat the rotation"
        ) from None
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
        all_ids = _list_site_ids(site_ids, file)
        call_cluster(cluster, lambda client: client.change_sites(all_ids, action))
        if as_json:
            print_json({participle: all_ids})
        else:
            print_line(f"{participle.capitalize()} {format_count(len(all_ids), 'site')}.")


def _list_site_ids(site_ids: list[str] | None, file: Path | None) -> list[str]:
    from protoblend.admin.provisioning.site_list import collect_sites

    return list(collect_sites(site_ids, file))


def _print_tokens(tokens: dict[str, str], as_json: bool) -> None:
    if as_json:
        print_json(tokens)
    else:
        print("\n".join(map(",".join, [("site_id", "token"), *tokens.items()])))


for _action, _description in _ACTIONS.items():
    _register_action(_action, *_description)
