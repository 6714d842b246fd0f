"""`protoblend sites configure` and `protoblend sites join-token`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from protoblend.admin.errors import AdminError
from protoblend.cli.column_options import IgnoredColumnsOption
from protoblend.cli.options import (
    ClusterOption,
    JsonOption,
    call_fleet,
    create_group,
    parse_duration,
)
from protoblend.cli.output import (
    format_count,
    format_time,
    print_json,
    print_line,
    print_notice,
    print_table,
)
from protoblend.cli.setting_names import correct_setting_name

if TYPE_CHECKING:
    from collections.abc import Iterable

    from protoblend.admin.client.fleet import FleetClient
    from protoblend.protocol.site_settings import Cohort, SettingsChange, SiteSettings

join_token_app = create_group("Manage the tokens with which devices enroll themselves.")

SitesArgument = Annotated[list[str] | None, typer.Argument(metavar="[SITE_ID]...")]
TagsOption = Annotated[
    list[str] | None, typer.Option("--tag", metavar="KEY=VALUE", help="Such as room_type=bus.")
]
ModeOption = Annotated[
    Literal["sharing", "shadow"] | None,
    typer.Option(help="In shadow mode, a site assesses its blends, but counts without them."),
]
CapacityOption = Annotated[
    int | None, typer.Option(min=1, help="The most people that the room holds.")
]
_MAX_WARNING_COUNT = 20


def configure_sites(
    cluster: ClusterOption,
    site_ids: SitesArgument = None,
    file: Annotated[
        Path | None,
        typer.Option(
            metavar="SITES.csv",
            help="Has site_id, and optionally room_type, hardware, mode and capacity.",
        ),
    ] = None,
    ignored_columns: IgnoredColumnsOption = None,
    prefix: Annotated[str, typer.Option(metavar="TEXT", help="Select by the identifier.")] = "",
    room_type: Annotated[str | None, typer.Option(metavar="TAG", help="Select by it.")] = None,
    hardware: Annotated[str | None, typer.Option(metavar="TAG", help="Select by it.")] = None,
    percent: Annotated[
        float | None,
        typer.Option(min=0, max=100, help="Select this share. A larger one contains a smaller."),
    ] = None,
    tags: TagsOption = None,
    mode: ModeOption = None,
    capacity: CapacityOption = None,
    unset: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="Return mode, capacity or a tag to the start option."),
    ] = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only list the sites.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Change the settings of the sites that match every given selector.

    Each device applies them before its next upload, and they win over its start options.
    """
    import functools

    from protoblend.admin.provisioning.saved_share import SavedShare
    from protoblend.admin.provisioning.site_list import collect_sites, select_share
    from protoblend.protocol.site_health import HealthFilter
    from protoblend.protocol.site_settings import SettingsChange, SiteSettings

    change = _parse_change(tags, mode, capacity, unset)
    site_filter = HealthFilter(prefix=prefix, room_type=room_type, hardware=hardware)
    has_filter = site_filter != HealthFilter()
    if not (site_ids or file or has_filter or percent is not None):
        raise AdminError(
            "no site was selected; pass SITE_ID arguments, --file, --prefix, --room-type, "
            "--hardware or --percent"
        )
    named = collect_sites(site_ids, file, ignored_columns or []) if site_ids or file else {}
    if {change, *named.values()} == {SettingsChange()}:
        raise AdminError("no setting was given; pass --tag, --mode, --capacity or --unset")

    @functools.cache
    def override_row(row: SettingsChange) -> SettingsChange:
        settings = change.apply(row.apply(SiteSettings()))
        values = (getattr(settings, name) for name in SiteSettings.__struct_fields__)
        return SettingsChange(*values, unset=change.unset)  # type: ignore[misc]

    def changes_selector(item: SettingsChange) -> bool:
        names = (name for name in ("room_type", "hardware") if getattr(site_filter, name))
        return any(getattr(item, name) or name in item.unset for name in names)

    async def configure(client: "FleetClient") -> list[str]:
        selected_ids = list(named)
        if named and (dry_run or has_filter or percent is not None):
            # The cluster refuses only the unknown sites that it is sent.
            await client.require_sites(selected_ids)
        if has_filter or not named:
            pages = client.iterate_health(site_filter)
            selected_ids = [site.site_id async for page in pages for site in page]
            selected_ids = list(filter(named.__contains__, selected_ids)) if named else selected_ids
        share = SavedShare(cluster, (named, site_filter, percent, change))
        if (remaining_ids := share.select_remaining_sites(selected_ids)) is not None:
            print_notice("Selecting the remaining sites of an interrupted run.")
            selected_ids = remaining_ids
        elif not (selected_ids := select_share(selected_ids, 100 if percent is None else percent)):
            raise AdminError("no site matches every selector")
        changes = {key: override_row(named[key]) if named else change for key in selected_ids}
        await warn_about_room_types(client, changes.values())
        if not dry_run:
            if percent is not None and any(map(changes_selector, changes.values())):
                share.save_share(selected_ids)
            await client.configure_sites(changes)
            share.delete_file()
        return selected_ids

    selected_ids = call_fleet(cluster, "sites configure", configure)
    if as_json:
        print_json({"selected" if dry_run else "configured": selected_ids})
    elif dry_run:
        print_table(["SITE_ID"], zip(selected_ids))
    else:
        print_line(f"Configured {format_count(len(selected_ids), 'site')}.")


@join_token_app.command("create")
def create_token(
    cluster: ClusterOption,
    uses: Annotated[int, typer.Option(min=1, help="How many devices may join with it.")],
    expires: Annotated[str, typer.Option(metavar="DURATION", help="Such as 12h or 30d.")] = "30d",
    prefix: Annotated[
        str, typer.Option(metavar="TEXT", help="How each site's identifier must start.")
    ] = "",
    tags: TagsOption = None,
    mode: ModeOption = None,
    capacity: CapacityOption = None,
    as_json: JsonOption = False,
) -> None:
    """Print a new join token. Each site that joins with it starts with the given settings."""
    import msgspec

    from protoblend.protocol.joins import JoinTokenSummary, NewJoinToken, create_join_token

    message = NewJoinToken(
        token=create_join_token(),
        max_use_count=uses,
        lifetime_seconds=parse_duration("--expires", expires),
        prefix=prefix,
        settings=_parse_change(tags, mode, capacity),
    )

    async def add_token(client: "FleetClient") -> JoinTokenSummary:
        await warn_about_room_types(client, [message.settings])
        return await client.add_join_token(message)

    summary = call_fleet(cluster, "a join token", add_token)
    if as_json:
        print_json({"token": message.token, **msgspec.structs.asdict(summary)})
    else:
        print_line(message.token)
        print_notice(f"Join token {summary.token_id} expires at {format_time(summary.expires_at)}.")


@join_token_app.command("list")
def list_tokens(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """List the join tokens that are not revoked."""
    tokens = call_fleet(cluster, "a join token", lambda client: client.list_join_tokens())
    if as_json:
        print_json(tokens)
        return
    print_table(
        ["TOKEN_ID", "USED", "USES", "EXPIRES", "CREATED_BY", "PREFIX", "SETTINGS"],
        (
            [
                *(item.token_id, item.use_count, item.max_use_count, format_time(item.expires_at)),
                *(item.created_by, item.prefix or None, format_settings(item.settings)),
            ]
            for item in tokens
        ),
    )


@join_token_app.command("revoke")
def revoke_token(token_id: str, cluster: ClusterOption) -> None:
    """Let no more devices join with a token. Those that have joined keep their own tokens."""
    call_fleet(cluster, "a join token", lambda client: client.revoke_join_token(token_id))
    print_line(f"Revoked join token {token_id}.")


async def warn_about_room_types(client: "FleetClient", cohorts: "Iterable[Cohort]") -> None:
    """Call this before `cohorts`, one for each site, take effect."""
    from protoblend.admin.provisioning.site_list import find_unknown_room_types

    if names := [cohort.room_type for cohort in cohorts if cohort.room_type]:
        known_names = await client.list_room_types()
        for name, nearest in find_unknown_room_types(names, known_names, _MAX_WARNING_COUNT):
            print_notice(
                f"Warning: no other site has the room type {name!r}. The nearest known one is "
                f"{nearest!r}."
            )


def format_settings(settings: "SiteSettings") -> str | None:
    values = settings.get_tags() | {"mode": settings.mode, "capacity": settings.capacity}
    return " ".join(f"{key}={value}" for key, value in values.items() if value) or None


def _parse_change(
    tags: list[str] | None, mode: str | None, capacity: int | None, unset: list[str] | None = None
) -> "SettingsChange":
    import msgspec

    from protoblend.protocol.site_settings import SettingsChange

    values: dict[str, str] = {}
    for tag in tags or []:
        key, _, value = (text.strip() for text in tag.partition("="))
        if not (key and value and tag.isprintable()) or values.setdefault(key, value) != value:
            raise typer.BadParameter(
                f"{tag!r} must be a printable KEY=VALUE with a new key; --unset removes a tag",
                param_hint="--tag",
            )
    for name in (*values, *(unset or [])):
        if name != (known_name := correct_setting_name(name)):
            raise AdminError(f"{name!r} is not a setting; spell it {known_name!r}")
    fields = {name: values.pop(name, "") for name in ("room_type", "hardware")}
    others = {"mode": mode, "capacity": capacity, "unset": unset or []}
    try:
        return msgspec.convert(
            {**fields, **others, "other_tags": [*values.items()]}, SettingsChange
        )
    except msgspec.ValidationError as error:
        raise AdminError(f"invalid settings: {error}") from None
