"""Options and helpers that several commands share."""

import copy
import functools
import re
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer
from typer.core import TyperCommand, TyperOption

from protoblend.cli.output import print_notice

if TYPE_CHECKING:
    from protoblend.admin.client.api import AdminClient
    from protoblend.admin.client.fleet import FleetClient

_UNIT_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86400, "w": 7 * 86400}
# The agent's service passes these before AGENT_OPTIONS, which may override them.
_SERVICE_OPTIONS = "--ca", "--token-file", "--state"

_Result = TypeVar("_Result")

CLUSTER_OPTION = typer.Option(
    "--cluster", metavar="DIR", envvar="PROTOBLEND_CLUSTER", help="The cluster directory."
)
ClusterOption = Annotated[Path, CLUSTER_OPTION]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON and nothing else.")]
ParametersOption = Annotated[
    list[str] | None,
    typer.Option(
        "--parameter",
        metavar="NAME=VALUE",
        help="Override a parameter of the strategy. NAME= restores its default. Repeatable.",
    ),
]


class _Command(TyperCommand):
    """Refuses or reports two values of an option that takes one. The parser keeps the last."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        command = copy.copy(self)
        command.params = list(map(copy.copy, self.params))
        options = [
            each
            for each in command.params
            if isinstance(each, TyperOption) and not (each.multiple or each.is_flag)
        ]
        for option in options:
            option.multiple = True
        values = command.make_parser(ctx).parse_args(list(args))[0]
        for option in options:
            texts, name = values.get(option.name or "", ()), option.opts[0]
            if len(set(texts)) < 2:
                continue
            if self.name != "run" or name not in _SERVICE_OPTIONS:
                raise typer.BadParameter("it takes one value, but has several", ctx, option)
            print_notice(f"{name} has several values; using the last, {texts[-1]}")
        return super().parse_args(ctx, args)


class _CommandGroup(typer.Typer):
    """Refuses `-` for every `Path` parameter. One that accepts it for a stream is a `str`."""

    def command(self, *arguments: Any, **options: Any) -> Callable[[Any], Any]:
        register = super().command(*arguments, cls=_Command, **options)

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
    from protoblend.config.cluster import get_token_source, load_cluster
    from protoblend.protocol.errors import ErrorCode, ProblemError

    async def run_operation() -> _Result:
        cluster = load_cluster(directory)
        async with AdminClient(
            cluster, outdated_names=outdated_names, uses_revisions=True
        ) as client:
            await record_cluster_start(client)
            return await operation(client)

    try:
        return asyncio.run(run_operation())
    except ProblemError as error:
        if error.code != ErrorCode.UNAUTHORIZED:
            raise
        detail = f"the token in {get_token_source(directory)} is invalid, revoked or replaced"
        raise ProblemError(error.code, detail) from None


def call_fleet(
    directory: Path, subject: str, operation: "Callable[[FleetClient], Awaitable[_Result]]"
) -> _Result:
    """Like `call_cluster`, for a `subject` that needs feature level 5."""
    from protoblend.admin.client.fleet import create_fleet_client

    async def run_operation(client: "AdminClient") -> _Result:
        return await operation(await create_fleet_client(client, subject))

    return call_cluster(directory, run_operation)


def parse_duration(option_name: str, text: str) -> int:
    match = re.fullmatch(r"([0-9]{1,6}(?:\.[0-9]+)?) ?([smhdw])", text.strip().lower())
    seconds = round(float(match[1]) * _UNIT_SECONDS[match[2]]) if match else 0
    if seconds < 1:
        raise typer.BadParameter(
            f"{text[:40]!r} must be a positive number with the unit s, m, h, d or w, such as 7d",
            param_hint=option_name,
        )
    return seconds
