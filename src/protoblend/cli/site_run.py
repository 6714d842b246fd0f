"""`protoblend site run`."""

import os
from pathlib import Path
from typing import Annotated

import typer

from protoblend.cli.output import format_count, print_notice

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
    state_directory: Annotated[
        Path, typer.Option("--state", help="The directory for the model, outbox and last blend.")
    ],
    input_path: Annotated[
        str, typer.Argument(metavar="ROWS.csv", help="Default: standard input.")
    ] = "-",
    token_file: Annotated[
        Path | None, typer.Option(help=f"The site's token. Default: ${TOKEN_VARIABLE}.")
    ] = None,
    encoder_path: Annotated[
        Path | None,
        typer.Option("--encoder", help="An encoder file. Default: one that needs no training."),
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
) -> None:
    """Learn from labelled rows, count the others, and join every round.

    The input is CSV with a header: `label` (0 to 20, or empty), optionally `time` (Unix seconds or
    ISO 8601), and one column for each feature. An invalid row is reported and skipped, and makes
    the exit status 1.
    """
    import logging
    import sys

    from protoblend.site.agent.rows import RowReader
    from protoblend.site.agent.runner import run_agent
    from protoblend.site.encoder import Encoder, create_encoder
    from protoblend.site.errors import SiteError
    from protoblend.site.site import Site

    if not token_file and TOKEN_VARIABLE not in os.environ:
        raise typer.BadParameter(f"pass it or set {TOKEN_VARIABLE}", param_hint="--token-file")
    if invalid_tags := [tag for tag in tags or [] if "=" not in tag]:
        raise typer.BadParameter(f"{invalid_tags[0]!r} is not KEY=VALUE", param_hint="--tag")
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    # Never closed: the thread that reads it may be blocked in a read when the command ends.
    source = sys.stdin.fileno() if input_path == "-" else input_path
    lines = open(source, encoding="utf-8-sig", errors="replace")  # noqa: SIM115
    try:
        reader = RowReader(lines)
        encoder = (
            Encoder.load(encoder_path)
            if encoder_path
            else create_encoder(len(reader.feature_names))
        )
        with Site(
            site_id,
            token_file.read_text("utf-8-sig") if token_file else os.environ[TOKEN_VARIABLE],
            ",".join(urls),
            ca=ca,
            encoder=encoder,
            state_directory=state_directory,
            tags=dict(tag.split("=", 1) for tag in tags or []),
            mode="shadow" if shadow else "sharing",
        ) as site:
            invalid_row_count = run_agent(site, reader, sys.stdout, wait_for_blend=wait)
    except (SiteError, ValueError) as error:
        print_notice(f"Error: {error}")
        raise typer.Exit(1) from None
    if invalid_row_count:
        print_notice(f"Error: skipped {format_count(invalid_row_count, 'invalid row')}")
        raise typer.Exit(1)
