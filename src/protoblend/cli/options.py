"""Options and helpers that several commands share."""

import functools
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

if TYPE_CHECKING:
    from protoblend.admin.client.api import AdminClient

_Result = TypeVar("_Result")

CLUSTER_OPTION = typer.Option(
    "--cluster", metavar="DIR", envvar="PROTOBLEND_CLUSTER", help="The cluster directory."
)
ClusterOption = Annotated[Path, CLUSTER_OPTION]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON and nothing else.")]


class _CommandGroup(typer.Typer):
    """Refuses `-` for every `Path` parameter. One that accepts it for a stream is a `str`."""

    def command(self, *arguments: Any, **options: Any) -> Callable[[Any], Any]:
        register = super().command(*arguments, **options)

        def register_checked(function: Callable[..., object]) -> Callable[..., object]:
            @functools.wraps(function)
            def run_checked(**values: object) -> object:
                for value in values.values():
                    if Path("-") in (value if isinstance(value, list) else [value]):
                        raise typer.BadParameter(
                            "'-' is not a path here: this parameter needs the name of a file or "
                            "directory, and cannot use standard input or output"
                        )
                return function(**values)

            register(run_checked)
            return function

        return register_checked


def create_group(help_text: str) -> typer.Typer:
    """Return a command group whose help and errors are plain text."""
    return _CommandGroup(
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
