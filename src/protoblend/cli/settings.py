"""`protoblend settings`."""

from typing import TYPE_CHECKING, Annotated

import typer

from protoblend.admin.errors import AdminError
from protoblend.cli.options import (
    ClusterOption,
    JsonOption,
    ParametersOption,
    call_cluster,
    create_group,
)
from protoblend.cli.output import print_json, print_line, print_table

if TYPE_CHECKING:
    from protoblend.protocol.rounds import RoundSettings

app = create_group("Show and change round interval, strategy and retention.")


@app.command("show")
def show_settings(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """Show the settings with which the next round opens."""
    _print_settings(call_cluster(cluster, lambda client: client.get_settings()), as_json)
    if not as_json:
        from protoblend.admin.client.settings import describe_versions

        for line in call_cluster(cluster, describe_versions):
            print_line(line)


@app.command("set")
def change_settings(
    cluster: ClusterOption,
    round_interval: Annotated[
        float | None, typer.Option(metavar="SECONDS", help="The time between round closes.")
    ] = None,
    strategy: Annotated[
        str | None,
        typer.Option(metavar="peer|fedapa|fedproto", help="A change also resets the parameters."),
    ] = None,
    parameters: ParametersOption = None,
    algorithm_version: Annotated[
        str | None,
        typer.Option(
            metavar="N|auto", help="Pin version N, or follow the newest that all nodes have."
        ),
    ] = None,
    upload_retention: Annotated[
        int | None, typer.Option(metavar="ROUNDS", help="Older uploads and blends are deleted.")
    ] = None,
    receipt_retention: Annotated[
        int | None, typer.Option(metavar="ROUNDS", help="Older receipts are deleted.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Change settings on every node, from the next round on."""
    from protoblend.admin.client.settings import update_settings

    values = {
        "round_interval_seconds": round_interval,
        "strategy": strategy,
        "algorithm_version": int(algorithm_version)
        if algorithm_version and algorithm_version.isdecimal()
        else algorithm_version,
        "upload_retention_rounds": upload_retention,
        "receipt_retention_rounds": receipt_retention,
    }
    changes = {key: value for key, value in values.items() if value is not None}
    if not changes and not parameters:
        raise AdminError("no setting was given; see `protoblend settings set --help`")
    settings = call_cluster(
        cluster, lambda client: update_settings(client, changes, parameters or [])
    )
    _print_settings(settings, as_json)
    if not as_json:
        print_line("These apply from the next round on. `protoblend rounds close` opens it now.")
        if algorithm_version == "auto":
            print_line("The algorithm version now rises to the newest that every node supports.")


def _print_settings(settings: "RoundSettings", as_json: bool) -> None:
    import msgspec

    if as_json:
        print_json(settings)
        return
    overrides = ", ".join(f"{name}={value}" for name, value in settings.parameters.items())
    fields = msgspec.structs.asdict(settings) | {"parameters": overrides or "defaults"}
    print_table(["SETTING", "VALUE"], fields.items())
