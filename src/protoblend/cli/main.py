"""The `protoblend` command. Commands import heavy modules inside their functions."""

import io
import os
import sys
from typing import Annotated

import typer

from protoblend.cli import (
    backup,
    certificates,
    cluster,
    demo,
    evaluate,
    explain,
    node,
    nodes,
    rounds,
    settings,
    simulate,
    site_run,
    sites,
    status,
)
from protoblend.cli.options import create_group
from protoblend.cli.output import print_notice

app = create_group("Similar WiFi sensing sites improve each other's occupancy counters.")
app.command("demo")(demo.run_demo)
app.add_typer(cluster.app, name="cluster")
app.add_typer(node.app, name="node")
app.command("status")(status.show_status)
app.add_typer(sites.app, name="sites")
app.add_typer(rounds.app, name="rounds")
app.command("explain")(explain.explain_site)
app.add_typer(settings.app, name="settings")
app.add_typer(nodes.app, name="nodes")
app.add_typer(certificates.app, name="certificates")
app.command("backup")(backup.back_up_cluster)
app.command("restore")(backup.restore_cluster)
app.command("recover")(backup.recover_cluster)
site_app = create_group("Run a site.")
site_app.command("run")(site_run.run_site)
app.add_typer(site_app, name="site")
app.command("simulate")(simulate.simulate_sites)
app.command("check-history")(simulate.check_history)
app.command("evaluate")(evaluate.evaluate_fleet)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        print(f"protoblend {version('protoblend')}")
        raise typer.Exit


@app.callback()
def parse_global_options(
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
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        app(prog_name="protoblend")
    except OSError as error:
        path = f"{os.fsdecode(error.filename)}: " if isinstance(error.filename, str) else ""
        print_notice(f"Error: {path}{error.strerror or error}")
        sys.exit(1)
    except Exception as error:
        from protoblend.admin.errors import AdminError
        from protoblend.config.node import ConfigError
        from protoblend.protocol.errors import ProblemError

        if not isinstance(error, AdminError | ConfigError | ProblemError):
            raise
        print_notice(f"Error: {error}")
        sys.exit(1)
