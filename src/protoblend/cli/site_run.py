"""`protoblend site run`."""

import os
import re
from pathlib import Path
from typing import Annotated, Literal

import typer

from protoblend.cli import csi
from protoblend.cli.column_options import (
    DateColumnOption,
    DecimalCommaOption,
    FeatureColumnsOption,
    FiltersOption,
    IgnoredColumnsOption,
    IgnoredLinesOption,
    LabelColumnOption,
    TimeColumnOption,
    TimeFormatOption,
    TimeZoneOption,
    parse_column_options,
)
from protoblend.cli.output import format_count, print_notice
from protoblend.cli.setting_names import correct_setting_name
from protoblend.cli.site_state import StateOption
from protoblend.errors import ExpectedError

TOKEN_VARIABLE = "PROTOBLEND_TOKEN"


def run_site(
    site_id: Annotated[str, typer.Option(envvar="PROTOBLEND_SITE_ID", help="The enrolled site.")],
    urls: Annotated[
        list[str],
        typer.Option(
            "--url",
            metavar="URL",
            envvar="PROTOBLEND_URLS",
            help="A node. Repeat it, or use commas.",
        ),
    ],
    ca: Annotated[Path, typer.Option(envvar="PROTOBLEND_CA", help="The cluster's ca.pem.")],
    state_directory: StateOption,
    input_path: Annotated[
        str, typer.Argument(metavar="ROWS.csv", help="Default: standard input.")
    ] = "-",
    token_file: Annotated[
        Path | None,
        typer.Option(help=f"The site's token, read for every request. Default: ${TOKEN_VARIABLE}."),
    ] = None,
    join_token_file: Annotated[
        Path | None,
        typer.Option(
            envvar="PROTOBLEND_JOIN_TOKEN_FILE",
            help="A join token, with which the device enrolls itself unless it has a site token.",
        ),
    ] = None,
    encoder_path: Annotated[
        Path | None,
        typer.Option(
            "--encoder",
            help="An encoder file or ONNX model. Default: the last one, or a built-in one.",
        ),
    ] = None,
    tags: Annotated[
        list[str] | None, typer.Option("--tag", metavar="KEY=VALUE", help="Such as room_type=bus.")
    ] = None,
    shadow: Annotated[
        bool, typer.Option("--shadow", help="Receive and assess blends, but count without them.")
    ] = False,
    wait: Annotated[
        bool, typer.Option("--wait", help="After the last row, wait for the round's blend.")
    ] = False,
    capacity: Annotated[
        int | None, typer.Option(min=1, help="The most people that the room holds.")
    ] = None,
    details: Annotated[
        bool, typer.Option("--details", help="Also print each count's 80% interval and status.")
    ] = False,
    output_format: Annotated[
        Literal["csv", "jsonl"], typer.Option("--format", help="JSON Lines always has the details.")
    ] = "csv",
    period_seconds: Annotated[
        int | None,
        typer.Option("--every", metavar="SECONDS", min=1, help="Print one summary per period."),
    ] = None,
    silence_seconds: Annotated[
        int | None,
        typer.Option(
            "--no-data-after",
            metavar="SECONDS",
            min=1,
            help="Report a silent sensor. Default: 900, or three periods of --every.",
        ),
    ] = None,
    unlabelled_mean: Annotated[
        bool, typer.Option(help="Share one mean of many unlabelled rows, to find similar sites.")
    ] = True,
    proxy: Annotated[
        str | None, typer.Option(metavar="URL", envvar="PROTOBLEND_PROXY", help="An HTTP proxy.")
    ] = None,
    csi_format: Annotated[
        csi.CsiFormat | None,
        typer.Option("--csi", help="The input is raw CSI in this format, or udp://ADDRESS:PORT."),
    ] = None,
    transmitter: csi.TransmitterOption = None,
    start_time: csi.StartTimeOption = None,
    label_column: LabelColumnOption = "label",
    time_column: TimeColumnOption = None,
    time_format: TimeFormatOption = None,
    date_column: DateColumnOption = None,
    time_zone: TimeZoneOption = None,
    filters: FiltersOption = None,
    ignored_lines: IgnoredLinesOption = None,
    has_decimal_comma: DecimalCommaOption = False,
    feature_columns: FeatureColumnsOption = None,
    ignored_columns: IgnoredColumnsOption = None,
) -> None:
    """Learn from labelled rows, count the others, and join every round.

    The input is CSV with a header: `label` (0 to 20, or empty), optionally `time` (Unix time or
    ISO 8601), and one column for each feature. An invalid row is reported and skipped, and makes
    the exit status 1. With --csi, the input is packets, and labels come from `site label`.
    """
    import contextlib
    import functools
    import logging
    import sys

    from protoblend.csv_input.columns import ColumnOptions
    from protoblend.csv_input.records import open_csv
    from protoblend.csv_input.rows import RowReader
    from protoblend.runtime.memory import share_allocator_arenas
    from protoblend.site.agent.arrivals import TimedFile
    from protoblend.site.agent.count_writer import CountWriter
    from protoblend.site.agent.csi_input import CsiRowProcessor, CsiRowReader
    from protoblend.site.agent.features import match_features, open_reader
    from protoblend.site.agent.output import CountFormatter
    from protoblend.site.agent.output_writer import OutputWriter, StalledLogFilter
    from protoblend.site.agent.processor import RowProcessor
    from protoblend.site.agent.runner import handle_sigterm, run_agent, wait_for_header
    from protoblend.site.client.tokens import TokenSource
    from protoblend.site.csi.reader import refuse_binary_capture
    from protoblend.site.encoder import FeatureEncoder, MissingEncoder
    from protoblend.site.joining import IDENTITY_FILE, Joiner, JoinToken
    from protoblend.site.onnx_encoder import load_encoder
    from protoblend.site.site import Site
    from protoblend.site.state.store import SiteStore

    def find_issued_token() -> str | None:
        return _read_site_token(token_file) if token_file and token_file.exists() else None

    token: TokenSource | JoinToken
    can_join = join_token_file or os.path.exists(state_directory / IDENTITY_FILE)
    if token_file and (token_file.exists() or not can_join):
        token = functools.partial(_read_site_token, token_file)
    elif TOKEN_VARIABLE in os.environ:
        token = os.environ[TOKEN_VARIABLE]
    elif can_join:
        token = JoinToken(functools.partial(_read_join_token, join_token_file))
    else:
        message = f"pass it or --join-token-file, or set {TOKEN_VARIABLE}"
        raise typer.BadParameter(message, param_hint="--token-file")
    if invalid_tags := [tag for tag in tags or [] if "=" not in tag]:
        raise typer.BadParameter(f"{invalid_tags[0]!r} is not KEY=VALUE", param_hint="--tag")
    for key in (tag.partition("=")[0] for tag in tags or []):
        if key != (name := correct_setting_name(key)) and name in ("room_type", "hardware"):
            print_notice(f"Warning: the tag {key!r} finds no peers; spell it {name!r}.")
    share_allocator_arenas()
    handle_sigterm()
    log_handler = logging.StreamHandler()
    log_handler.addFilter(StalledLogFilter())
    logging.basicConfig(
        handlers=[log_handler], level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s"
    )
    columns = parse_column_options(
        label=label_column,
        time=time_column,
        date=date_column,
        time_format=time_format,
        time_zone=time_zone,
        features=feature_columns,
        ignored=ignored_columns,
        filters=filters,
        ignored_lines=ignored_lines,
        has_decimal_comma=has_decimal_comma,
    )
    formatter = CountFormatter(
        site_id, output_format, has_details=details, period_seconds=period_seconds
    )
    # Never closed: the thread that reads it may be blocked in a read when the command ends.
    file = (
        None if csi_format else TimedFile(sys.stdin.fileno() if input_path == "-" else input_path)
    )
    stream = file and open_csv(file)
    is_live = not (stream.seekable() if stream else csi.is_recording(input_path))
    if not csi_format and (transmitter or start_time):
        raise typer.BadParameter("--transmitter and --start-time need it", param_hint="--csi")
    if csi_format and columns != ColumnOptions():
        raise typer.BadParameter("the options for CSV columns do not apply", param_hint="--csi")
    start_seconds = csi.parse_start_time(start_time)

    def open_input(store: SiteStore) -> RowReader:
        if not stream:
            packets = csi.open_capture(input_path, csi_format, transmitter)
            return CsiRowReader(packets, start_seconds, is_file=not is_live)
        refuse_binary_capture(stream)
        return open_reader(stream, columns, store)

    def open_site(store: SiteStore, encoder: FeatureEncoder) -> Site:
        return Site(
            site_id,
            Joiner(site_id, token, store.directory, find_issued_token)
            if isinstance(token, JoinToken)
            else token,
            ",".join(urls),
            ca=ca,
            encoder=encoder,
            state_directory=store,
            tags=dict(tag.split("=", 1) for tag in tags or []),
            mode="shadow" if shadow else "sharing",
            capacity=capacity,
            shares_unlabelled_mean=unlabelled_mean,
            proxy=proxy,
        )

    try:
        encoder = load_encoder(encoder_path) if encoder_path else None
        with (
            OutputWriter(sys.stdout, has_live_input=is_live) as writer,
            CountWriter(
                formatter, writer, has_live_input=is_live, silence_seconds=silence_seconds
            ) as output,
            contextlib.ExitStack() as stack,
        ):
            store = stack.enter_context(SiteStore(state_directory))
            # Without a saved encoder, the site has no space to upload to.
            can_upload = store.model and not isinstance(store.encoder, MissingEncoder)
            reader = wait_for_header(
                functools.partial(open_input, store),
                store,
                output,
                functools.partial(open_site, store, store.encoder) if can_upload else None,
            )
            if store.is_closed:
                store = stack.enter_context(SiteStore(state_directory))
            if period_seconds and reader.is_file and not reader.has_time_column:
                raise ValueError("--every needs a time column in a file; pass --time-column")
            with open_site(store, match_features(reader, columns, store, encoder)) as site:
                processor = (
                    CsiRowProcessor(site, reader, store, formatter)
                    if isinstance(reader, CsiRowReader)
                    else RowProcessor(
                        site,
                        reader,
                        store,
                        formatter,
                        checks_counters=not (feature_columns or store.has_own_encoder),
                    )
                )
                invalid_count = run_agent(
                    site, reader, processor, output, file, wait_for_blend=wait
                )
    except ValueError as error:
        raise ExpectedError(str(error)) from None
    if invalid_count:
        raise ExpectedError(f"skipped {format_count(invalid_count, 'invalid row')}")


def _read_join_token(path: Path | None) -> str:
    if path is None:
        raise ValueError("pass --join-token-file or an existing --token-file")
    return path.read_text("utf-8-sig")


def _read_site_token(path: Path) -> str:
    from protoblend.protocol.joins import JOIN_TOKEN_PATTERN

    if re.match(JOIN_TOKEN_PATTERN, token := path.read_text("utf-8-sig").strip()):
        raise ValueError(f"{path} holds a join token; pass it as --join-token-file")
    return token
