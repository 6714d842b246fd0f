"""`protoblend secrets`."""

from protoblend.cli.options import ClusterOption, call_cluster, create_group
from protoblend.cli.output import print_line, print_notice

app = create_group("Replace the secrets of a running cluster.")
rotate_app = create_group("Replace a secret. No site needs a change.")
app.add_typer(rotate_app, name="rotate")


@rotate_app.command("admin")
def rotate_admin_token(cluster: ClusterOption) -> None:
    """Replace DIR/admin.token. Other operators keep their tokens."""
    from protoblend.admin.provisioning import rotation

    call_cluster(cluster, rotation.rotate_admin_token)
    print_line(f"{cluster / 'admin.token'} holds the new token, and the old one is refused.")
    print_line("Check `protoblend operators list` for operators that you did not add.")
    print_line("The old token gave access to every site's token. `protoblend audit` shows its use.")


@rotate_app.command("sites")
def rotate_site_key(cluster: ClusterOption) -> None:
    """Replace the key from which site tokens are derived. Sites keep their tokens."""
    from protoblend.admin.provisioning import rotation

    call_cluster(cluster, rotation.rotate_site_key)
    print_line("Later tokens come from a new key. Every issued token stays valid.")
    print_line("If those have leaked too, replace them with `protoblend sites rotate`.")


@rotate_app.command("nodes")
def rotate_node_keys(cluster: ClusterOption) -> None:
    """Give every node new keys, and make the nodes refuse all earlier node certificates."""
    from protoblend.admin.provisioning import node_rotation
    from protoblend.config.cluster import load_cluster

    silent_names = call_cluster(
        cluster, lambda client: node_rotation.rotate_node_keys(client, print_notice)
    )
    print_line("The nodes have new keys, and refuse every earlier node certificate.")
    if silent_names and not load_cluster(cluster).config.is_local:
        print_line(
            f"No answer from {', '.join(silent_names)}. Such a node is refused too, until you run "
            f"`protoblend secrets rotate nodes` again or copy its bundle from {cluster} to it."
        )
