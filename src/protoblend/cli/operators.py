"""`protoblend operators` and `protoblend audit`."""

from typing import Annotated, Literal

import typer

from protoblend.cli.options import ClusterOption, JsonOption, call_cluster, create_group
from protoblend.cli.output import format_count, format_time, print_json, print_line, print_table
from protoblend.protocol.tokens import ADMIN_NAME

app = create_group("Give people and programs their own tokens.")

NameArgument = Annotated[str, typer.Argument(metavar="NAME", help="The name in the audit log.")]


@app.command("add")
def add_operator(
    name: NameArgument,
    cluster: ClusterOption,
    role: Annotated[
        Literal["viewer", "admin"],
        typer.Option(help="A viewer reads reports and the dashboard. An admin may do everything."),
    ],
    as_json: JsonOption = False,
) -> None:
    """Add an operator and print its token, which cannot be shown again."""
    token = call_cluster(cluster, lambda client: client.add_operator(name, role))
    if as_json:
        print_json({"name": name, "role": role, "token": token})
    else:
        print_line(token)


@app.command("list")
def list_operators(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """List the operators."""
    operators = call_cluster(cluster, lambda client: client.list_operators())
    if as_json:
        print_json(operators)
        return
    print_table(
        ["NAME", "ROLE", "TOKEN_ISSUED_AT", "ISSUED_BY"],
        (
            [item.name, item.role, format_time(item.created_at), item.issued_by]
            for item in operators
        ),
    )


@app.command("remove")
def remove_operator(
    name: NameArgument, cluster: ClusterOption, as_json: JsonOption = False
) -> None:
    """Remove an operator, and name the operator, join and site tokens that it may still have."""
    from protoblend.admin.provisioning import rotation

    removal = call_cluster(cluster, lambda client: rotation.remove_operator(client, name))
    if as_json:
        print_json(removal)
        return
    print_line(f"Removed {name}.")
    # These come first, because such a token could fetch the sites' new tokens.
    for other in removal.operators:
        command = "secrets rotate admin" if other == ADMIN_NAME else f"operators remove {other}"
        print_line(
            f"{name} may still have the token of operator {other}: run `protoblend {command}`."
        )
    for token_id in removal.join_token_ids:
        command = f"sites join-token revoke {token_id}"
        print_line(f"{name} may still have join token {token_id}: run `protoblend {command}`.")
    if removal.site_ids:
        print_line(
            f"{name} may still have the tokens of {format_count(len(removal.site_ids), 'site')}:"
        )
        print("\n".join(removal.site_ids))
        print_line(f"Replace them with `protoblend sites rotate --shown-to {name}`.")


def show_audit_log(cluster: ClusterOption, as_json: JsonOption = False) -> None:
    """List who changed what and when, oldest first."""
    entries = call_cluster(cluster, lambda client: client.list_audit_entries())
    if as_json:
        print_json(entries)
        return
    print_table(
        ["TIME", "OPERATOR", "ACTION", "DETAIL"],
        (
            [format_time(entry.time), entry.operator, entry.action, entry.detail]
            for entry in entries
        ),
    )
