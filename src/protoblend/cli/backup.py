"""`protoblend backup`, `restore` and `recover`."""

import os
import signal
import stat
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from protoblend.admin.errors import AdminError
from protoblend.cli.cluster import PublicUrlsOption, WorkerHostsOption, print_bundles, start_cluster
from protoblend.cli.options import CLUSTER_OPTION, ClusterOption, call_cluster
from protoblend.cli.output import format_count, format_time, print_line, print_notice

if TYPE_CHECKING:
    from protoblend.admin.backup.later_registry import LaterRegistry
    from protoblend.admin.backup.restoration import Restoration
    from protoblend.config.cluster import ClusterConfig

_MAX_LISTED_COUNT = 10
_UNKNOWN_CHANGES_NOTE = (
    "Repeat every revocation, rotation and exclusion that `protoblend audit` does not list. Until "
    "then, those tokens WORK AGAIN."
)
_INCOMPLETE_LOG_NOTE = (
    "The end of the commit log is lost or unverified. Every revocation is kept, but repeat each "
    "other change that `protoblend audit` does not list."
)

FileArgument = Annotated[Path, typer.Argument(metavar="FILE", help="The backup file.")]
NewDirectoryArgument = Annotated[
    Path, typer.Argument(metavar="NEW_DIR", help="The cluster directory to create.")
]
IgnoredOption = Annotated[
    list[Path] | None,
    typer.Option(
        "--ignore",
        metavar="DIR",
        help="A linked cluster that sites never used, such as a rehearsal.",
    ),
]
NodeCountOption = Annotated[
    int | None,
    typer.Option("--nodes", min=1, max=7, help="Run this many aggregators here, on new ports."),
]
HostsOption = Annotated[
    list[str] | None,
    typer.Option("--host", metavar="HOST[:PORT]", help="A new aggregator: give 1, 3, 5 or 7."),
]


def back_up_cluster(
    file: Annotated[
        str, typer.Argument(metavar="FILE", help="The file to create, or - for standard output.")
    ],
    cluster: ClusterOption,
    omits_secrets: Annotated[
        bool,
        typer.Option(
            "--without-secrets",
            help="Omit keys and tokens. A restore then takes them from --cluster.",
        ),
    ] = False,
) -> None:
    """Save a running cluster, by default with its secrets, in one file."""
    from protoblend.admin.backup.backups import create_backup
    from protoblend.protocol.errors import ProblemError

    is_stream = Path(file) == Path("-")
    if is_stream and (sys.stdout is None or sys.stdout.isatty()):
        state = "a terminal" if sys.stdout else "closed"
        raise AdminError(f"FILE is '-', but standard output is {state}; redirect it")
    if not is_stream:
        _interrupt_on_termination()
    target = sys.stdout.buffer if is_stream else Path(file)
    name, report = ("the backup", print_notice) if is_stream else (file, print_line)
    try:
        backup = call_cluster(
            cluster, lambda client: create_backup(client, target, has_secrets=not omits_secrets)
        )
        if is_stream and stat.S_ISREG(os.fstat(sys.stdout.fileno()).st_mode):
            # A network file system may report a failed write only now.
            os.fsync(sys.stdout.fileno())
    except BrokenPipeError:
        # Typer would exit without a message.
        raise AdminError("the reader of standard output exited before the backup's end") from None
    report(f"Wrote {name} with {format_count(backup.closed_round_count, 'closed round')}.")
    holder = "reachable aggregator" if backup.has_unreachable_records else "aggregator"
    for round_number in backup.lost_rounds:
        report(f"Missing: round {round_number}. No {holder} holds its receipts intact.")
    for round_number, site_ids in backup.lost_uploads.items():
        report(
            f"Missing: uploads of {format_count(len(site_ids), 'site')} in round {round_number} "
            f"({_format_items(site_ids)}). No {holder} holds an intact copy."
        )
    if omits_secrets:
        report("It holds every upload. A restore also needs a copy of ca.key and admin.token.")
    else:
        report("It holds the CA key and the admin token, so keep it private.")
    if backup.expired_rounds:
        raise AdminError(
            f"{name} can be restored, but lacks the rounds {_format_items(backup.expired_rounds)}, "
            "which expired before they were copied; make another backup"
        )
    if backup.has_unreachable_records:
        raise AdminError(
            f"{name} can be restored, but an aggregator that is down may hold the missing "
            "records; make another backup once every aggregator answers"
        )
    if backup.summary_failure:
        raise AdminError(
            f"{name} can be restored, but lacks the health of the sites whose uploads have "
            f"expired: {backup.summary_failure}; make another backup"
        )
    try:
        call_cluster(cluster, lambda client: client.record_backup())
    except ProblemError as error:
        report(f"The backup is complete, but the cluster has not recorded it: {error}")


def restore_cluster(
    file: FileArgument,
    directory: NewDirectoryArgument,
    cluster: Annotated[
        Path | None,
        typer.Option(
            "--cluster",
            metavar="DIR",
            envvar=CLUSTER_OPTION.envvar,
            help="The directory of the cluster that sites used last. Its sites, operators and "
            "tokens are kept.  [default: the one that the backup was made from]",
        ),
    ] = None,
    trusts_backup_tokens: Annotated[
        bool,
        typer.Option(
            "--trust-backup-tokens", help="Restore even if later revocations cannot be found."
        ),
    ] = False,
    skips_damage: Annotated[
        bool, typer.Option("--skip-damaged", help="Restore the intact rounds of a damaged file.")
    ] = False,
    ignored_directories: IgnoredOption = None,
    node_count: NodeCountOption = None,
    hosts: HostsOption = None,
    workers: WorkerHostsOption = None,
    public_urls: PublicUrlsOption = None,
) -> None:
    """Create a new cluster from a backup.

    By default it has the old addresses, so sites need no change. A local cluster is started.
    """
    from protoblend.admin.backup.backups import RestoreOptions, restore_backup

    config = _plan_addresses(node_count, hosts, workers, public_urls)
    _interrupt_on_termination()
    options = RestoreOptions(
        config, cluster, trusts_backup_tokens, skips_damage, ignored_directories or ()
    )
    _finish_restore(restore_backup(file, directory, options))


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
    trusts_tokens: Annotated[
        bool,
        typer.Option(
            "--trust-survivor-tokens", help="Recover even if the disks may lack a revocation."
        ),
    ] = False,
    ignored_directories: IgnoredOption = None,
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
    _interrupt_on_termination()
    _finish_restore(
        recovery.recover_cluster(
            old_cluster,
            survivors or [],
            directory,
            config,
            trusts_tokens=trusts_tokens,
            ignored_directories=ignored_directories or (),
        )
    )


def _interrupt_on_termination() -> None:
    """Let the command delete its temporary copies of the secrets."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)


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


def _format_items(items: Sequence[object]) -> str:
    return ", ".join(map(str, items[:_MAX_LISTED_COUNT])) + ", ..." * (
        len(items) > _MAX_LISTED_COUNT
    )


def _describe_credentials(later: "LaterRegistry") -> list[str]:
    from protoblend.admin.backup.survivors import get_change_time

    named = later.named
    source = f"the running cluster in {named.cluster.directory}"
    if named.source != "running":
        changed_at = format_time(get_change_time(named.registry))
        kind = "disks in" if named.source else "newest known state of"
        source = f"the {kind} {named.cluster.directory} (last changed at {changed_at})"
    if not later.is_complete or later.conflicts:
        warnings = [*(f"Warning: {item}." for item in later.conflicts), _UNKNOWN_CHANGES_NOTE]
    elif not named.has_whole_log:
        warnings = [_INCOMPLETE_LOG_NOTE]
    else:
        return [f"Sites, operators and tokens are current, from {source}.", *later.differences]
    tokens = later.registry.join_tokens.values()
    if token_ids := [item.token_id for item in tokens if item.use_count < item.max_use_count]:
        warnings.append(
            f"Later joins with the join tokens {', '.join(token_ids)} may be lost, and then do "
            "not count as uses. Such a device joins again by itself if its join token is still "
            "valid. Otherwise give it another from `protoblend sites join-token create`."
        )
    return [f"Sites, operators and tokens are from {source}.", *later.differences, *warnings]


def _finish_restore(restoration: "Restoration") -> None:
    cluster = restoration.cluster
    print_line(f"{cluster.directory} has the state of {format_time(restoration.saved_at)}.")
    print_line("What may be lost:")
    lost_uploads = f"Acknowledged uploads of round {restoration.first_lost_round} and later rounds"
    if count := restoration.kept_receipt_count:
        lost_uploads += f", except the first {format_count(count, 'upload')}"
    print_line(f"- {lost_uploads}.")
    if restoration.last_expired_round is not None:
        print_line(f"- Uploads of round {restoration.last_expired_round} and earlier rounds.")
    if rounds := restoration.incomplete_rounds:
        print_line(
            f"- Missing or damaged records of {format_count(len(rounds), 'round')}: "
            f"{_format_items(rounds)}."
        )
    print_line("- Later changes of settings. Repeat them.")
    for line in [*_describe_credentials(restoration.later), *restoration.notes]:
        print_line(line)
    print_line("Sites keep their last blend until the next close. Round numbers jump ahead.")
    if any(history.source == "running" for history in restoration.later.replaced):
        print_line("The old cluster still runs. Stop it for good before sites use the new one.")
    else:
        print_line("Never start a node of the old cluster again.")
    if cluster.config.is_local:
        start_cluster(cluster.directory, detach=True)
    else:
        print_bundles(cluster)
