"""`protoblend backup`, `restore` and `recover`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from protoblend.admin.errors import AdminError
from protoblend.cli.cluster import PublicUrlsOption, WorkerHostsOption, print_bundles, start_cluster
from protoblend.cli.options import ClusterOption, call_cluster
from protoblend.cli.output import format_count, format_time, print_line

if TYPE_CHECKING:
    from protoblend.admin.backup.restoration import Restoration
    from protoblend.config.cluster import ClusterConfig

FileArgument = Annotated[Path, typer.Argument(metavar="FILE", help="The backup file.")]
NewDirectoryArgument = Annotated[
    Path, typer.Argument(metavar="NEW_DIR", help="The cluster directory to create.")
]
NodeCountOption = Annotated[
    int | None,
    typer.Option("--nodes", min=1, max=7, help="Run this many aggregators here, on new ports."),
]
HostsOption = Annotated[
    list[str] | None,
    typer.Option("--host", metavar="HOST[:PORT]", help="A new aggregator: give 1, 3, 5 or 7."),
]


def back_up_cluster(file: FileArgument, cluster: ClusterOption) -> None:
    """Save a running cluster, with its secrets, in one file."""
    from protoblend.admin.backup.backups import create_backup

    round_count = call_cluster(cluster, lambda client: create_backup(client, file))
    print_line(f"Wrote {file} with {format_count(round_count, 'closed round')}.")
    print_line("It holds the CA key and the token secret, so keep it private.")


def restore_cluster(
    file: FileArgument,
    directory: NewDirectoryArgument,
    node_count: NodeCountOption = None,
    hosts: HostsOption = None,
    workers: WorkerHostsOption = None,
    public_urls: PublicUrlsOption = None,
) -> None:
    """Create a new cluster from a backup.

    By default it has the old addresses, so sites need no change. A local cluster is started.
    """
    from protoblend.admin.backup.backups import restore_backup

    config = _plan_addresses(node_count, hosts, workers, public_urls)
    _finish_restore(restore_backup(file, directory, config))


def recover_cluster(
    directory: NewDirectoryArgument,
    cluster: ClusterOption,
    survivors: Annotated[
        list[Path] | None,
        typer.Option(
            "--from",
            metavar="BUNDLE",
            help="A surviving aggregator's bundle with its data.  [default: those in DIR]",
        ),
    ] = None,
    node_count: NodeCountOption = None,
    hosts: HostsOption = None,
    workers: WorkerHostsOption = None,
    public_urls: PublicUrlsOption = None,
) -> None:
    """Rebuild a cluster that lost most aggregators for good.

    It creates a new cluster from the surviving disks, which it does not change. By default that
    has the old addresses, so sites need no change. A local cluster is started.
    """
    from protoblend.admin.backup import recovery
    from protoblend.admin.client.status import collect_status
    from protoblend.config.cluster import load_cluster

    config = _plan_addresses(node_count, hosts, workers, public_urls)
    if call_cluster(cluster, collect_status).has_commit_log:
        raise AdminError(
            f"{cluster} has a quorum, so a lost node can rejoin without any loss; see "
            "`protoblend nodes replace`"
        )
    old_cluster = load_cluster(cluster)
    _finish_restore(recovery.recover_cluster(old_cluster, survivors or [], directory, config))


def _plan_addresses(
    node_count: int | None,
    hosts: list[str] | None,
    workers: list[str] | None,
    public_urls: list[str] | None,
) -> "ClusterConfig | None":
    from protoblend.admin.provisioning.bundles import plan_cluster

    if hosts and node_count:
        raise AdminError("--nodes runs a cluster here and --host on other machines; pass only one")
    if hosts:
        return plan_cluster(hosts, workers or [], public_urls or [])
    if workers or public_urls:
        raise AdminError("--worker and --public-url need --host")
    return plan_cluster([None] * node_count) if node_count else None


def _finish_restore(restoration: "Restoration") -> None:
    cluster = restoration.cluster
    print_line(f"{cluster.directory} has the state of {format_time(restoration.saved_at)}.")
    print_line("What may be lost:")
    print_line(f"- Acknowledged uploads of round {restoration.first_lost_round} and later rounds.")
    if restoration.incomplete_rounds:
        print_line(
            f"- Uploads of round {max(restoration.incomplete_rounds)} and earlier rounds, of "
            f"which {len(restoration.incomplete_rounds)} had missing or damaged records."
        )
    print_line("- Later changes of settings, enrollments and exclusions. Repeat them.")
    print_line("- Later token revocations and rotations: the OLD tokens work again. Repeat them.")
    print_line("Sites keep their last blend until the next close. Round numbers jump ahead.")
    print_line("Never start a node of the old cluster again.")
    if cluster.config.is_local:
        start_cluster(cluster.directory, detach=True)
    else:
        print_bundles(cluster)
