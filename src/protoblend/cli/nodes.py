"""`protoblend nodes`."""

import contextlib
import functools
from typing import Annotated

import typer

from protoblend.cli.certificates import (
    FilesOnlyOption,
    print_delivery,
    print_own_certificate_notice,
)
from protoblend.cli.options import ClusterOption, call_cluster, create_group
from protoblend.cli.output import print_line, print_notice
from protoblend.cli.secrets import run_node_rotation

app = create_group("Add, remove and replace the nodes of a running cluster.")

NameArgument = Annotated[str, typer.Argument(metavar="NAME", help="A name from `status`.")]


@app.command("add")
def add_node(
    cluster: ClusterOption,
    worker: Annotated[
        bool, typer.Option("--worker", help="Add a node without a vote, not an aggregator.")
    ] = False,
    host: Annotated[
        str | None, typer.Option(metavar="HOST[:PORT]", help="Its machine, unless DIR is local.")
    ] = None,
    public_url: Annotated[
        str | None, typer.Option(metavar="URL", help="Where sites reach it, if not at HOST:PORT.")
    ] = None,
) -> None:
    """Write a new node's bundle. In a local cluster, also start it and wait until it has joined."""
    import fcntl

    from protoblend.admin.locks import lock_cluster, lock_directory
    from protoblend.admin.provisioning import nodes
    from protoblend.protocol.admin import Role

    role: Role = "worker" if worker else "aggregator"
    with contextlib.ExitStack() as stack:
        with lock_cluster(cluster):
            loaded_cluster, authority = call_cluster(cluster, nodes.prepare_addition)
            if node := nodes.resume_addition(loaded_cluster, role, host, public_url):
                print_notice(f"Finishing the interrupted addition of {node.name}.")
            else:
                node = nodes.add_node(loaded_cluster, role, host, public_url, authority)
            directory = loaded_cluster.get_bundle_directory(node.name)
            stack.enter_context(lock_directory(directory, fcntl.LOCK_EX))
        if loaded_cluster.config.is_local:
            print_notice(f"Waiting for {node.name} to join...")
            call_cluster(cluster, lambda client: nodes.start_local_node(client, node.name))
    if loaded_cluster.config.is_local:
        print_line(f"{node.name} has joined at {node.url}.")
    else:
        print_line(
            f"Copy {loaded_cluster.get_bundle_directory(node.name)} to {node.host} and start it "
            "with `protoblend node run`. It joins by itself."
        )
        if not worker and len(loaded_cluster.nodes) > len(loaded_cluster.aggregators):
            print_line("Copy each worker's updated node.toml to it before its next start.")
        if names := [n.name for n in loaded_cluster.nodes if n.host == node.host and n != node]:
            print_line(f"{node.host} also has {', '.join(names)}, so {node.name} is another node.")
        nodes.finish_addition(loaded_cluster, node.name)
    _print_fault_tolerance(cluster)


@app.command("remove")
def remove_node(name: NameArgument, cluster: ClusterOption) -> None:
    """Remove a node, running or not, and rotate the other nodes' keys so that they refuse it."""
    from protoblend.admin.provisioning import nodes
    from protoblend.config.cluster import load_cluster

    changed_paths = call_cluster(cluster, lambda client: nodes.remove_node(client, name))
    for path in [] if load_cluster(cluster).config.is_local else changed_paths:
        print_line(f"Copy the updated {path} to that worker before its next start.")
    print_line(f"{name} is removed. Erase its disk, which holds uploads and its server key.")
    _print_fault_tolerance(cluster)
    run_node_rotation(cluster, withdraws_removed_keys=False)


@app.command("replace")
def replace_node(name: NameArgument, cluster: ClusterOption) -> None:
    """Empty a local node's data directory. It refills from the others."""
    from protoblend.admin.locks import lock_cluster
    from protoblend.admin.provisioning import nodes

    # Two replacements at once could each count the other's node toward the majority.
    with lock_cluster(cluster):
        call_cluster(cluster, lambda client: nodes.replace_node(client, name))
    print_line(f"{name} has caught up and rejoined.")


@app.command("set-public-url")
def set_public_url(
    url: Annotated[str, typer.Argument(metavar="URL", help="Such as a load balancer's.")],
    cluster: ClusterOption,
    names: Annotated[
        list[str] | None, typer.Argument(metavar="[NAME]...", help="[default: every node]")
    ] = None,
    is_files_only: FilesOnlyOption = False,
) -> None:
    """Change where sites reach the nodes, and add that name to the generated certificates."""
    from protoblend.admin.locks import lock_cluster
    from protoblend.admin.provisioning import bundles, delivery, nodes
    from protoblend.config.node import NODE_CONFIG_FILE

    change_config = functools.partial(nodes.change_public_url, names=names or [], url=url)
    with lock_cluster(cluster) as loaded_cluster:
        result = call_cluster(
            cluster,
            lambda client: delivery.renew_certificates(
                client, change_config, is_files_only=is_files_only
            ),
        )
    paths = [item.directory / NODE_CONFIG_FILE for item in bundles.list_bundles(loaded_cluster)]
    print_delivery(loaded_cluster, result.served_names, paths + result.paths)
    print_own_certificate_notice(
        loaded_cluster, f"If sites get one at {url}, first install one with that name."
    )
    print_line("Run `protoblend cluster restart`, after which the nodes announce the new URL.")


def _print_fault_tolerance(directory: ClusterOption) -> None:
    from protoblend.config.cluster import load_cluster

    count = len(load_cluster(directory).aggregators)
    print_line(f"Aggregators: {count}, of which {(count - 1) // 2} may fail.")
