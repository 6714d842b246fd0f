"""`protoblend rounds`."""

from typing import Annotated

import typer

from protoblend.cli.options import ClusterOption, JsonOption, call_cluster, create_group
from protoblend.cli.output import format_time, print_json, print_line, print_table

app = create_group("List, close, export and verify rounds.")


@app.command("list")
def list_rounds(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """List the retained rounds, the open one last."""
    summaries = call_cluster(cluster, lambda client: client.list_rounds())
    if as_json:
        print_json(summaries)
        return
    print_table(
        ["ROUND", "STATE", "STRATEGY", "SITES", "UPLOADS", "CLOSES_AT", "CLOSED_AT"],
        (
            [
                *(row.round, row.state, row.strategy, row.site_count, row.upload_count),
                *(format_time(row.closes_at), format_time(row.closed_at)),
            ]
            for row in summaries
        ),
    )


@app.command("close")
def close_round(
    cluster: ClusterOption,
    round_number: Annotated[
        int | None,
        typer.Option("--round", min=1, help="Close only this round, if it is still open."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Close the open round now. The next round opens at once."""
    if round_number is None:
        round_number = call_cluster(cluster, lambda client: client.get_current_round()).round
    current = call_cluster(cluster, lambda client: client.close_round(round_number))
    if as_json:
        print_json(
            {"closed_round": round_number, "round": current.round, "closes_at": current.closes_at}
        )
    else:
        print_line(f"Round {round_number} is closed. Round {current.round} is open.")
