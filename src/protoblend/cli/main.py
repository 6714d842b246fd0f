"""The `protoblend` command. Commands import heavy modules inside their functions."""

import importlib.util
import io
import os
import sys
from typing import Annotated

import typer

from protoblend import __version__
from protoblend.cli import csi, site_backup, site_run, site_state
from protoblend.cli.options import create_group
from protoblend.cli.output import open_complete_stream, print_notice
from protoblend.errors import ExpectedError


def create_app(*, has_cluster_commands: bool = True) -> typer.Typer:
    app = create_group("Similar WiFi sensing sites improve each other's occupancy counters.")
    app.callback()(_parse_global_options)
    # The package `protoblend-site` lacks them.
    if has_cluster_commands and importlib.util.find_spec("protoblend.cli.cluster_commands"):
        from protoblend.cli.cluster_commands import add_cluster_commands

        add_cluster_commands(app)
    site_app = create_group("Run a site.")
    site_app.command("run")(site_run.run_site)
    site_app.command("label")(site_state.label_rows)
    site_app.command("label-requests")(site_state.print_label_requests)
    site_app.command("reset")(site_state.reset_site)
    site_app.command("backup")(site_backup.back_up_site)
    site_app.command("restore")(site_backup.restore_site)
    app.add_typer(site_app, name="site")
    csi_app = create_group("Read raw CSI captures.")
    csi_app.command("features")(csi.print_features)
    csi_app.command("inspect")(csi.inspect_capture)
    app.add_typer(csi_app, name="csi")
    return app


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"protoblend {__version__}")
        raise typer.Exit


def _parse_global_options(
    version: Annotated[
        bool,
        typer.Option("--version", callback=_print_version, is_eager=True, help="Show the version."),
    ] = False,
) -> None:
    pass


def main() -> None:
    """Run a command. An expected failure is one line on standard error and exit status 1."""
    # Commands bring their own threads and processes. An idle BLAS pool would only spin, for
    # seconds of CPU at each start on a large machine.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout is sys.__stdout__:
        sys.stdout = open_complete_stream(sys.stdout)
    try:
        # A site has a memory budget, so it does not load the other commands.
        create_app(has_cluster_commands=sys.argv[1:2] not in (["site"], ["csi"]))(
            prog_name="protoblend"
        )
    except OSError as error:
        path = f"{os.fsdecode(error.filename)}: " if isinstance(error.filename, str) else ""
        print_notice(f"Error: {path}{error.strerror or error}")
        sys.exit(1)
    except ExpectedError as error:
        print_notice(f"Error: {error}")
        sys.exit(1)
