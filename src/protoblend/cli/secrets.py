"""`protoblend secrets`."""

import contextlib
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer

from protoblend.cli.options import ClusterOption, call_cluster, create_group
from protoblend.cli.output import print_line, print_notice

app = create_group("Replace the secrets of a running cluster.")
rotate_app = create_group("Replace a secret. No site needs a change.")
app.add_typer(rotate_app, name="rotate")


@rotate_app.command("admin")
def rotate_admin_token(cluster: ClusterOption) -> None:
    """Replace DIR/admin.token. Other operators keep their tokens."""
    from protoblend.admin.locks import lock_cluster
    from protoblend.admin.provisioning import rotation

    with lock_cluster(cluster):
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
def rotate_node_keys(
    cluster: ClusterOption,
    outdated_names: Annotated[
        list[str] | None,
        typer.Option(
            "--trust-outdated",
            metavar="NAME",
            help="A node that missed a rotation, and whose old keys were not stolen.",
        ),
    ] = None,
    uses_clock: Annotated[
        bool,
        typer.Option(
            "--use-clock",
            help="Also refuse the certificates of other clusters with this CA, and those that a "
            "command of 0.3.1 has issued since the upgrade. Check the nodes' clocks first.",
        ),
    ] = False,
) -> None:
    """Give every node new keys, and make nodes and sites refuse all earlier certificates."""
    run_node_rotation(cluster, outdated_names or (), uses_clock=uses_clock)


def run_node_rotation(
    cluster: Path,
    outdated_names: Sequence[str] = (),
    *,
    uses_clock: bool = False,
    withdraws_removed_keys: bool = True,
) -> None:
    from protoblend.admin.locks import lock_cluster
    from protoblend.admin.provisioning import node_rotation
    from protoblend.config.cluster import DEFAULT_FILES

    with lock_cluster(cluster) as loaded_cluster:
        missed_names = call_cluster(
            cluster,
            lambda client: node_rotation.rotate_node_keys(
                client,
                print_notice,
                uses_clock=uses_clock,
                withdraws_removed_keys=withdraws_removed_keys,
            ),
            outdated_names,
        )
    print_line("The nodes have new keys, and refuse every earlier certificate.")
    print_line("Each site refuses them from its next round on.")
    print_line(f"Give new sites the updated {loaded_cluster.ca_path}. Earlier copies still work.")
    if missed_names and not loaded_cluster.config.is_local:
        print_line(
            f"No answer from {', '.join(missed_names)}. Such a node still accepts the old keys, "
            f"and others may refuse it, until you copy its bundle from {cluster} to it or run "
            "`protoblend secrets rotate nodes --trust-outdated NAME`."
        )
    if loaded_cluster.config.trusted_certificates != DEFAULT_FILES.ca_certificate:
        print_line(
            "Your own CA's server certificates are unchanged. If one was stolen, install one with "
            "a new key, rotate again, and give sites the updated file."
        )
    elif loaded_cluster.balancer_urls:
        print_line("If the load balancer terminates TLS, give it a new certificate now.")
    _print_refused_successors(cluster)


def _print_refused_successors(directory: ClusterOption) -> None:
    """A cluster that was restored from this one has the same CA."""
    from protoblend.admin.backup.lineage import list_successors, load_linked_cluster
    from protoblend.admin.errors import AdminError
    from protoblend.admin.provisioning.certificates import load_authority
    from protoblend.config.cluster import load_cluster

    with contextlib.suppress(AdminError, OSError):
        cutoff_time = load_authority(directory).cutoff_time
        for link in list_successors(directory):
            if (
                not link.is_rehearsal
                and load_linked_cluster(load_cluster(directory), link)
                and load_authority(Path(link.directory)).start_time < cutoff_time
            ):
                print_line(
                    f"Sites refuse the generated certificates of {link.directory} too. Before they "
                    "move there, run `protoblend secrets rotate nodes --use-clock --cluster "
                    f"{link.directory}`."
                )
