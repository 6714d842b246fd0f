"""`protoblend site label`, `label-requests` and `reset`, which work on a site's state directory."""

import os
import re
import stat
import time
from datetime import UTC, datetime, tzinfo
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from protoblend.cli.column_options import (
    DateColumnOption,
    DecimalCommaOption,
    FiltersOption,
    IgnoredColumnsOption,
    IgnoredLinesOption,
    LabelColumnOption,
    TimeColumnOption,
    TimeFormatOption,
    TimeZoneOption,
    parse_column_options,
    parse_time_zone,
)
from protoblend.cli.output import format_count, print_line, print_notice
from protoblend.errors import ExpectedError
from protoblend.protocol.limits import CLASS_COUNT, MAX_REQUEST_COUNT

if TYPE_CHECKING:
    from protoblend.site.labels import LabelPeriods, LabelResult

# The period that `--now` labels.
_RECENT_SECONDS = 60
# With its id, the source of each `--now`. The source of a file is its quoted path.
_NOW_SOURCE = "--now "
_DESCRIPTOR_PATH = re.compile(r"/dev/stdin|/(dev|proc/[^/]+)/fd/\d+")
_NO_ROWS = "no row. The agent's log says if the times of its rows are uncertain"

StateOption = Annotated[
    Path, typer.Option("--state", help="The directory for the model, outbox and last blend.")
]


def label_rows(
    context: typer.Context,
    state_directory: StateOption,
    input_path: Annotated[
        str | None, typer.Argument(metavar="[LABELS.csv]", help="`-` is standard input.")
    ] = None,
    current_count: Annotated[
        int | None,
        typer.Option(
            "--now",
            metavar="COUNT",
            min=0,
            max=CLASS_COUNT - 1,
            help="In place of a file: the people who were in the room during the last minute.",
        ),
    ] = None,
    undone_id: Annotated[
        int | None,
        typer.Option("--undo", metavar="ID", help="Take back the `--now` that printed this id."),
    ] = None,
    max_hold_seconds: Annotated[
        float | None,
        typer.Option(
            "--max-hold",
            metavar="SECONDS",
            min=1,
            help="How long a label without an end holds at most. Default: 900.",
        ),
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
    date_column: DateColumnOption = None,
    time_zone: TimeZoneOption = None,
    filters: FiltersOption = None,
    ignored_lines: IgnoredLinesOption = None,
    has_decimal_comma: DecimalCommaOption = False,
    ignored_columns: IgnoredColumnsOption = None,
    end_column: Annotated[
        str | None, typer.Option(metavar="NAME", help="Each period's end. Default: end.")
    ] = None,
    time_marks: Annotated[
        Literal["event", "start", "end"] | None,
        typer.Option(help="What a single time marks: a moment, or a bound of an interval."),
    ] = None,
    in_column: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NAME[=VALUE]",
            help="The entries, such as in or direction=in. Repeat it for each door.",
        ),
    ] = None,
    out_column: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME[=VALUE]", help="The exits, such as out or direction=out."),
    ] = None,
    amount_column: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="The people of a line with a direction. Default: 1."),
    ] = None,
    is_cumulative: Annotated[
        bool | None,
        typer.Option(
            "--cumulative/--no-cumulative", help="Whether the entries and exits are running totals."
        ),
    ] = None,
    initial_count: Annotated[
        int | None,
        typer.Option(
            min=0, help="The people before the first line, or at the first running totals."
        ),
    ] = None,
    daily_reset: Annotated[
        datetime | None,
        typer.Option(formats=["%H:%M"], metavar="HH:MM", help="When the room is empty each day."),
    ] = None,
) -> None:
    """Learn from true counts of the last 7 days, whether or not the agent runs.

    The input is CSV with the columns `time,label`, where each label holds until the next, or
    `start,end,label`, or a door counter's entries and exits. Importing a file again changes
    nothing, and a corrected file corrects.
    """
    import msgspec

    from protoblend.csv_input.records import open_csv
    from protoblend.site.agent.future_lines import FileTimes
    from protoblend.site.agent.label_file import read_label_file
    from protoblend.site.agent.label_table import LabelOptions
    from protoblend.site.agent.repeated_hours import convert_to_wall_clock
    from protoblend.site.labels import DEFAULT_MAX_HOLD_SECONDS, LabelPeriods

    row_zone = parse_time_zone("--row-time-zone", row_time_zone)
    if [input_path, current_count, undone_id].count(None) != 2:
        raise typer.BadParameter("pass one of LABELS.csv, --now COUNT and --undo ID")
    if undone_id is not None:
        _refuse_file_options(context, "--undo")
        labels = LabelPeriods([], [], f"{_NOW_SOURCE}{undone_id}", replaces_source=True)
        if not _submit_labels(state_directory, labels, row_zone).changed_sample_count:
            print_notice(f"No sample of the last 7 days had its label from the id {undone_id}.")
        return
    if input_path is None:
        _refuse_file_options(context, "--now")
        end = time.time()
        periods = convert_to_wall_clock([(end - _RECENT_SECONDS, end)], row_zone or UTC)
        source = f"{_NOW_SOURCE}{(label_id := int(1000 * end))}"
        _submit_labels(
            state_directory, LabelPeriods(periods, [current_count or 0], source), row_zone
        )
        print_notice(f"To take this label back, pass --undo {label_id} in place of --now.")
        return
    columns = parse_column_options(
        label=label_column,
        time=time_column,
        date=date_column,
        time_format=time_format,
        time_zone=time_zone,
        ignored=ignored_columns,
        filters=filters,
        ignored_lines=ignored_lines,
        has_decimal_comma=has_decimal_comma,
    )
    if not in_column and (
        amount_column or is_cumulative or initial_count is not None or daily_reset
    ):
        raise ExpectedError(
            "--amount-column, --cumulative, --initial-count and --daily-reset need --in-column"
        )
    options = LabelOptions(
        end_column=end_column,
        time_marks=time_marks,
        in_columns=in_column or (),
        out_columns=out_column or (),
        amount_column=amount_column,
        is_cumulative=is_cumulative,
        initial_count=initial_count,
        daily_reset=daily_reset.time() if daily_reset else None,
    )
    try:
        with open_csv(0 if input_path == "-" else input_path) as stream:
            now, status = time.time(), os.stat(0 if input_path == "-" else input_path)
            file_times = FileTimes(status.st_mtime if stat.S_ISREG(status.st_mode) else now, now)
            hold_seconds = max_hold_seconds or DEFAULT_MAX_HOLD_SECONDS
            labels = read_label_file(stream, columns, options, hold_seconds, row_zone, file_times)
    except ValueError as error:
        raise ExpectedError(f"{input_path}: {error}. No label was imported") from None
    source = input_path if input_path == "-" else ascii(os.path.abspath(input_path))
    labels = msgspec.structs.replace(
        labels,
        source=source,
        replaces_source=replace,
        # Two inputs of a pipe need not be versions of one file.
        clears_gaps=not _is_stream(input_path),
    )
    _submit_labels(state_directory, labels, row_zone)


def _is_stream(path: str) -> bool:
    """Whether `path` names no file of its own, as with `-`, `<(command)` or a named pipe."""
    is_descriptor = path == "-" or _DESCRIPTOR_PATH.fullmatch(os.path.abspath(path))
    return bool(is_descriptor) or not os.path.isfile(path)


def _refuse_file_options(context: typer.Context, name: str) -> None:
    for option in context.command.params:
        is_set = context.params[option.name or ""] not in (option.default, ())
        if is_set and option.opts[0] not in ("--state", name, "--row-time-zone"):
            raise typer.BadParameter(f"{option.opts[0]} applies only to LABELS.csv, not to {name}")


def _submit_labels(
    state_directory: Path, labels: "LabelPeriods", row_zone: tzinfo | None
) -> "LabelResult":
    import msgspec

    from protoblend.csv_input.times import format_time
    from protoblend.site.labels import encode_time_zone
    from protoblend.site.state.remote_calls import submit_labels

    _require_site_state(state_directory)
    labels = msgspec.structs.replace(
        labels,
        is_wall_clock=row_zone not in (None, UTC),
        has_utc_rows=row_zone == UTC,
        requires_match=True,
        row_time_zone=encode_time_zone(row_zone) if row_zone else None,
    )
    if (result := submit_labels(state_directory, labels)) is None:
        raise ExpectedError(
            f"the process that uses {state_directory} does not answer. The labels are queued, and "
            "once it resumes or restarts, it imports them or logs why it cannot"
        )
    print_line(
        f"{result.matched_label_count:,} of {format_count(result.label_count, 'label')} matched "
        f"{format_count(result.matched_row_count, 'recorded row')}. "
        f"{format_count(result.changed_sample_count, 'sample')} changed."
    )
    if result.has_no_match:
        span = result.recorded_span
        is_now = (labels.source or "").startswith(_NOW_SOURCE)
        subject = f"--now labels the last {_RECENT_SECONDS} s," if is_now else "They span"
        raise ExpectedError(
            f"no label matched. {subject} {format_time(labels.periods[0][0])} to "
            f"{format_time(labels.periods[-1][1])}, and the site has recorded "
            + (f"rows from {format_time(span[0])} to {format_time(span[1])}" if span else _NO_ROWS)
            + ". No label was imported"
        )
    return result


def print_label_requests(
    state_directory: StateOption,
    count: Annotated[
        int | None,
        typer.Option(
            min=1, max=MAX_REQUEST_COUNT, help="Default: the open requests, which are worth asking."
        ),
    ] = None,
    time_zone: Annotated[
        str | None,
        typer.Option(metavar="ZONE", help="Of the printed times. Default: this device's."),
    ] = None,
) -> None:
    """Print the recorded periods whose true counts would teach the site the most.

    The output is CSV with the columns `start,end,label`. Fill in the usual count of each period
    that you know, and pass the file to `protoblend site label`.
    """
    from protoblend.site.state.open_requests import RequestQuery
    from protoblend.site.state.remote_calls import submit_query

    _require_site_state(state_directory)
    zone = parse_time_zone("--time-zone", time_zone)
    if (result := submit_query(state_directory, RequestQuery(count))) is None:
        raise ExpectedError(
            f"the process that uses {state_directory} does not answer. It must be of version 0.4.0 "
            "or later, and an agent must have read its input's header"
        )
    print_line("start,end,label")
    for request in result.requests:
        times = [datetime.fromtimestamp(seconds, UTC) for seconds in request]
        cells = [
            (item.replace(tzinfo=None) if result.has_naive_times else item.astimezone(zone))
            for item in times
        ]
        print_line(f"{cells[0].isoformat()},{cells[1].isoformat()},")
    if not result.requests:
        print_notice(
            "No request is open: the labels cover the recorded rows, or the site has not yet "
            "recorded five minutes of rows with a certain time."
        )
    elif result.has_naive_times:
        print_notice(
            "These are the sensor's times, which have no offset. Pass their zone to `site label` "
            "as both --time-zone and --row-time-zone."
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

    _require_site_state(state_directory)
    with SiteStore(state_directory) as store:
        store.reset(keeps_labels=keep_labels)
        store.save()
    kept = "labels and encoder" if keep_labels else "encoder"
    print_line(f"Reset the site in {state_directory}. It keeps its {kept}.")


def _require_site_state(directory: Path) -> None:
    from protoblend.site.state.store import has_state_files

    require_directory_owner(directory)
    if not has_state_files(directory):
        raise ExpectedError(f"{directory} holds no site's state; pass the agent's --state")


def require_directory_owner(directory: Path) -> None:
    if not directory.is_dir():
        raise ExpectedError(f"state directory {directory} does not exist")
    if (owner_id := directory.stat().st_uid) != os.geteuid():
        raise ExpectedError(
            f"run this as user {owner_id}, who owns {directory} and must read its new files"
        )
