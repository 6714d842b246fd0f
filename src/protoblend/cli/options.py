"""Options and helpers that several commands share."""

from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

if TYPE_CHECKING:
    from protoblend.admin.client.api import AdminClient

_Result = TypeVar("_Result")

CLUSTER_OPTION = typer.Option(
    "--cluster", metavar="DIR", envvar="PROTOBLEND_CLUSTER", help="The cluster directory."
)
ClusterOption = Annotated[Path, CLUSTER_OPTION]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON and nothing else.")]


def create_group(help_text: str) -> typer.Typer:
    """Return a command group whose help and errors are plain text."""
    return typer.Typer(
        help=help_text,
        no_args_is_help=True,
        add_completion=False,
        rich_markup_mode=None,
        pretty_exceptions_enable=False,
        context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
    )


def call_cluster(
    directory: Path,
    operation: "Callable[[AdminClient], Awaitable[_Result]]",
    outdated_names: Sequence[str] = (),
) -> _Result:
    """Run `operation` with an admin client for the cluster in `directory`."""
    import asyncio

    from protoblend.admin.client.api import AdminClient
    from protoblend.admin.client.status import record_cluster_start
    from protoblend.config.cluster import load_cluster

    async def run_operation() -> _Result:
        cluster = load_cluster(directory)
        async with AdminClient(
            cluster, outdated_names=outdated_names, uses_revisions=True
        ) as client:
            await record_cluster_start(client)
            return await operation(client)

    return asyncio.run(run_operation())
