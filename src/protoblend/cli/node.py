"""`protoblend node`."""

from pathlib import Path
from typing import Annotated

import typer

from protoblend.cli.options import create_group

app = create_group("Run one node.")

BundleArgument = Annotated[Path, typer.Argument(metavar="DIR/NAME", help="The node's bundle.")]


@app.command("run")
def run_bundle(directory: BundleArgument) -> None:
    """Run a node until SIGTERM or SIGINT. It logs JSON lines to standard error."""
    from protoblend.config.node import load_node_bundle

    # Report an invalid node.toml before the slow imports.
    load_node_bundle(directory)
    from protoblend.node.state.main import run_node

    run_node(directory)
