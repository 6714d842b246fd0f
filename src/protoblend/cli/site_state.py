"""`protoblend site label` and `protoblend site reset`, which change a site's state directory."""

import os
import time
from datetime import UTC, datetime, tzinfo
from pathlib import Path
from typing import Annotated

import typer

from protoblend.cli.column_options import LabelColumnOption, TimeColumnOption, TimeFormatOption
from protoblend.cli.output import format_count, print_line
from protoblend.errors import ExpectedError

StateOption = Annotated[
    Path, typer.Option("--state", help="The directory for the model, outbox and last blend.")
]


def label_rows(
    input_path: Annotated[str, typer.Argument(metavar="LABELS.csv", help="`-` is standard input.")],
    state_directory: StateOption,
    max_hold_seconds: Annotated[
        float | None,
        typer.Option(
            "--max-hold",
            metavar="SECONDS",
            min=1,
            help="How long a label without an end holds at most. Default: 900.",
        ),
    ] = None,
    time_zone: Annotated[
        str | None,
        typer.Option(metavar="ZONE", help="Of times without an offset: Europe/Paris, or +01:00."),
    ] = None,
    row_time_zone: Annotated[
        str | None,
        typer.Option(metavar="ZONE", help="Of the sensor's times, if they have no offset."),
    ] = None,
    replace: Annotated[
        bool, typer.Option("--replace", help="Remove all other labels that this path has given.")
    ] = False,
    label_column: LabelColumnOption = "label",
    time_column: TimeColumnOption = None,
    time_format: TimeFormatOption = None,
) -> None:
    """Learn from true counts of the last 7 days, whether or not the agent runs.

    The input is CSV with the columns `time,label`, where each label holds until the next, or
    `start,end,label`. Importing a file again changes nothing, and a corrected file corrects.
    """
    import msgspec

    from protoblend.runtime.csv_records import open_csv
    from protoblend.site.agent.columns import ColumnOptions
    from protoblend.site.agent.label_file import read_label_file
    from protoblend.site.agent.times import format_time
    from protoblend.site.labels import DEFAULT_MAX_HOLD_SECONDS
    from protoblend.site.state.label_import import submit_request

    _require_state_directory(state_directory)
    zone = _parse_time_zone("--time-zone", time_zone) if time_zone else UTC
    row_zone = _parse_time_zone("--row-time-zone", row_time_zone) if row_time_zone else None
    is_device_local = bool(time.timezone or time.daylight)
    columns = ColumnOptions(label_column, time_column, time_format)
    try:
        with open_csv(0 if input_path == "-" else input_path) as stream:
            labels, has_used_time_zone, has_local_time = read_label_file(
                stream, columns, max_hold_seconds or DEFAULT_MAX_HOLD_SECONDS, zone, row_zone
            )
    except ValueError as error:
        raise ExpectedError(f"{input_path}: {error}. No label was imported") from None
    if has_used_time_zone and not time_zone:
        raise ExpectedError(
            f"the times in {input_path} have no offset; pass their zone as --time-zone, such as "
            "Europe/Paris or UTC. No label was imported"
        )
    source = input_path if input_path == "-" else ascii(os.path.abspath(input_path))
    labels = msgspec.structs.replace(
        labels,
        source=source,
        replaces_source=replace,
        # Two inputs of a pipe need not be versions of one file.
        clears_gaps=input_path != "-",
        has_local_times=(has_local_time or is_device_local) and not row_zone,
        is_wall_clock=row_zone not in (None, UTC),
        has_utc_rows=row_zone == UTC,
    )
    if (result := submit_request(state_directory, labels)) is None:
        raise ExpectedError(
            f"the process that uses {state_directory} does not answer. The labels are queued: an "
            "agent of this version imports them once it has read its input's header"
        )
    print_line(
        f"{result.matched_label_count:,} of {format_count(result.label_count, 'label')} matched "
        f"{format_count(result.matched_row_count, 'recorded row')}. "
        f"{format_count(result.changed_sample_count, 'sample')} changed."
    )
    if result.label_count and not result.matched_label_count:
        span = result.recorded_span
        raise ExpectedError(
            f"no label matched. They span {format_time(labels.periods[0][0])} to "
            f"{format_time(labels.periods[-1][1])}, and the site has recorded "
            + (f"rows from {format_time(span[0])} to {format_time(span[1])}" if span else "no row")
        )


def reset_site(
    state_directory: StateOption,
    keep_labels: Annotated[
        bool,
        typer.Option(
            "--keep-labels", help="Forget only the site id and rounds, for a new id or cluster."
        ),
    ] = False,
) -> None:
    """Start a moved device afresh. Stop its agent first.

    The site forgets its labels, blends and columns, and keeps its encoder. The previous state stays
    in the directory, in a file named `state-*.log.replaced-N`.
    """
    from protoblend.site.state.store import SiteStore

    _require_state_directory(state_directory)
    with SiteStore(state_directory) as store:
        store.reset(keeps_labels=keep_labels)
        store.save()
    kept = "labels and encoder" if keep_labels else "encoder"
    print_line(f"Reset the site in {state_directory}. It keeps its {kept}.")


def _require_state_directory(directory: Path) -> None:
    if not directory.is_dir():
        raise ExpectedError(f"state directory {directory} does not exist")
    if (owner_id := directory.stat().st_uid) != os.geteuid():
        raise ExpectedError(
            f"run this as user {owner_id}, who owns {directory} and must read its new files"
        )


def _parse_time_zone(option_name: str, name: str) -> tzinfo:
    import zoneinfo

    try:
        if name == "UTC" or name[0] in "+-":
            return datetime.strptime(name.replace("UTC", "Z"), "%z").tzinfo or UTC
        return zoneinfo.ZoneInfo(name)
    except (ValueError, OSError, zoneinfo.ZoneInfoNotFoundError):
        raise typer.BadParameter(
            f"{name!r} is neither an offset such as +01:00 nor a zone of this system's tzdata",
            param_hint=option_name,
        ) from None
