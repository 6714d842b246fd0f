"""`protoblend csi`, and the CSI options of `protoblend site run`."""

import io
import os
import signal
import sys
from datetime import datetime
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from protoblend.cli.output import format_count, print_json, print_line, print_notice, print_table
from protoblend.errors import ExpectedError
from protoblend.protocol.limits import CLASS_COUNT

if TYPE_CHECKING:
    from protoblend.site.csi.reader import PacketReader

CsiFormat = Literal["esp32", "nexmon", "intel5300", "atheros", "feitcsi"]
CaptureArgument = Annotated[
    str, typer.Argument(metavar="FILE", help="A capture, udp://ADDRESS:PORT, or - for a pipe.")
]
FormatOption = Annotated[CsiFormat, typer.Option("--format", help="The capture's format.")]
TransmitterOption = Annotated[
    str | None, typer.Option(metavar="MAC", help="Use only its packets. Default: the busiest.")
]
StartTimeOption = Annotated[
    str | None,
    typer.Option(
        "--start-time",
        metavar="TIME",
        help="Of a recording's first packet: Unix time, or ISO 8601 with an offset.",
    ),
]
_MAX_LISTED_TRANSMITTER_COUNT = 10
# How much longer than --seconds `inspect` waits for a live sensor.
_SENSOR_TIMEOUT_SECONDS = 5


def print_features(
    format_name: FormatOption,
    path: CaptureArgument = "-",
    transmitter: TransmitterOption = None,
    start_time: StartTimeOption = None,
    label: Annotated[
        int | None,
        typer.Option(min=0, max=CLASS_COUNT - 1, help="Add this true count to each row."),
    ] = None,
    site: Annotated[
        str | None, typer.Option(metavar="ID", help="Add a site column, for `evaluate`.")
    ] = None,
) -> None:
    """Print CSV of `time` and the features, with one row every 2 s.

    A window with too few packets of one source has no row.
    """
    import csv

    from protoblend.site.csi.dating import extract_dated_rows
    from protoblend.site.csi.features import FEATURE_NAMES

    columns = {"site": site, "label": label}
    columns = {name: value for name, value in columns.items() if value is not None}
    writer, row_count, sparse_count = csv.writer(sys.stdout, lineterminator="\n"), 0, 0
    try:
        packets = open_capture(path, format_name, transmitter)
        for row in extract_dated_rows(packets, parse_start_time(start_time)):
            if row.features is None:
                sparse_count += 1
                continue
            if not row_count:
                writer.writerow(["time", *columns, *FEATURE_NAMES])
            writer.writerow([row.time, *columns.values(), *(f"{x:.7f}" for x in row.features)])
            sys.stdout.flush()
            row_count += 1
    except ValueError as error:
        raise ExpectedError(str(error)) from None
    print_notice(
        f"{format_count(row_count, 'row')}, {format_count(sparse_count, 'window')} with too few "
        f"packets of one source; skipped packets: {packets.format_skip_counts()}"
    )
    if not row_count:
        raise ExpectedError("no window has enough packets; `protoblend csi inspect` says why")


def inspect_capture(
    path: CaptureArgument = "-",
    format_name: Annotated[
        CsiFormat | None, typer.Option("--format", help="Default: detected from the first bytes.")
    ] = None,
    transmitter: TransmitterOption = None,
    max_seconds: Annotated[
        int | None,
        typer.Option("--seconds", min=1, max=10**6, help="Read only this much of a live sensor."),
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON and nothing else.")] = False,
) -> None:
    """Show a capture's packet rate, transmitters and subcarriers, and whether it is usable.

    The exit status is 1 if it is not.
    """
    from protoblend.site.csi.inspection import inspect_packets

    def raise_timeout(number: int, frame: object) -> None:
        raise ExpectedError(
            f"the sensor did not send {max_seconds} s of packets in time; skipped packets: "
            f"{packets.format_skip_counts()}. Check the transmitter, and the port or its baud rate"
        )

    try:
        packets = open_capture(path, format_name, transmitter)
        if max_seconds and not is_recording(path):
            signal.signal(signal.SIGALRM, raise_timeout)
            signal.alarm(max_seconds + _SENSOR_TIMEOUT_SECONDS)
        result = inspect_packets(packets, max_seconds)
    except ValueError as error:
        raise ExpectedError(str(error)) from None
    finally:
        signal.alarm(0)
    problem = result.find_problem()
    if as_json:
        fields = {
            "format": packets.format,
            "skipped": dict(packets.skip_counts),
            "problem": problem,
        }
        transmitters = [summary._asdict() for summary in result.transmitters]
        print_json(result._asdict() | fields | {"transmitters": transmitters})
    else:
        clock = "Unix time" if result.has_unix_time else "an uptime"
        print_line(f"{packets.format}: {result.seconds:g} s, dated by {clock}")
        print_table(
            ["TRANSMITTER", "PACKETS", "PER SECOND", "ANTENNA PAIRS", "SUBCARRIERS"],
            [(x[0] or None, *x[1:]) for x in result.transmitters[:_MAX_LISTED_TRANSMITTER_COUNT]],
        )
        print_line(f"Skipped packets: {packets.format_skip_counts()}")
        print_line(f"Windows with enough packets: {result.usable_row_count} of {result.row_count}")
        print_line(
            f"The capture is not usable: {problem}." if problem else "The capture is usable."
        )
    raise typer.Exit(1 if problem else 0)


def open_capture(path: str, format_name: str | None, transmitter: str | None) -> "PacketReader":
    from protoblend.csv_input.records import BlockingFile
    from protoblend.site.csi.reader import PacketReader

    if path != "-":
        return PacketReader(path, format_name, transmitter)
    stream = io.BufferedReader(BlockingFile(sys.stdin.fileno(), closefd=False))
    return PacketReader(stream, format_name, transmitter)


def is_recording(path: str) -> bool:
    """Whether `path` is a regular file, and not a pipe, a serial port or a socket."""
    return os.path.isfile(sys.stdin.fileno() if path == "-" else path)


def parse_start_time(text: str | None) -> float | None:
    from protoblend.site.csi.packets import MIN_UNIX_TIME

    if text is None:
        return None
    try:
        moment = None if text.replace(".", "").isdecimal() else datetime.fromisoformat(text)
        seconds = moment.timestamp() if moment else float(text)
        if MIN_UNIX_TIME <= seconds < 10 * MIN_UNIX_TIME and (not moment or moment.tzinfo):
            return seconds
    except (ValueError, OverflowError):
        pass
    raise typer.BadParameter(
        f"{text!r} is neither Unix seconds nor a time with an offset, such as "
        "2027-01-08T09:00:00+01:00",
        param_hint="--start-time",
    )
