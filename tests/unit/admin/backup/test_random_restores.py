"""Seeded sequences of changes, backups, rehearsals, losses, restores and recoveries."""

import contextlib
import random

import pytest

from protoblend.admin.errors import AdminError

pytestmark = pytest.mark.parametrize("feature_level", [4, 5])


def change_cluster(generator, cluster):
    site_id = generator.choice("abcdef")
    match generator.choice(["issue", "issue", "revoke", "delete", "close", "operator", "admin"]):
        case "revoke" | "delete" as action if site_id in cluster.state.sites:
            cluster.change_site(action, site_id)
        case "close":
            cluster.close_round()
        case "operator":
            action = "remove" if "ana" in cluster.state.operators else "add"
            cluster.change_operator(f"operators {action}", "ana")
        case "admin":
            cluster.rotate_admin_token()
        case _:
            cluster.issue_token(site_id)


def get_credentials(cluster):
    return cluster.list_tokens(), cluster.state.operators


def rehearse_restore(generator, machine, backup, current):
    rehearsal = machine.restore_backup(backup, current, "nodes")
    assert get_credentials(rehearsal) == get_credentials(current)
    for _ in range(generator.randrange(4)):
        change_cluster(generator, rehearsal)
    generator.choice([rehearsal.stop, rehearsal.lose_disk, rehearsal.delete_directory])()
    current.close_round()
    return rehearsal


def replace_cluster(generator, machine, backup, named, ignored):
    if named.data_directory.exists() and not ignored and generator.random() < 0.3:
        return machine.recover_cluster(named)
    return machine.restore_backup(
        backup, named, generator.choice([None, None, "host"]), ignored=ignored
    )


@pytest.mark.parametrize("seed", range(12))
def test_a_restore_has_exactly_the_current_credentials_and_higher_versions(machine, prod, seed):
    generator, current, backups = random.Random(seed), prod, [prod.create_backup()]
    earlier_clusters = []
    for _ in range(8):
        for _ in range(generator.randrange(6)):
            change_cluster(generator, current)
            if generator.random() < 0.3:
                backups.append(current.create_backup())
        ignored = []
        if generator.random() < 0.4:
            ignored.append(rehearse_restore(generator, machine, generator.choice(backups), current))
        current.stop()
        clock_error_seconds = generator.choice([0, 0, 0, 3600, -3600])
        machine.now += clock_error_seconds
        backup, restored = generator.choice(backups), None
        # An operator who names an earlier cluster gets the same result, or a refusal.
        if earlier_clusters and generator.random() < 0.5:
            with contextlib.suppress(AdminError):
                named = generator.choice(earlier_clusters)
                restored = replace_cluster(generator, machine, backup, named, ignored)
        restored = restored or replace_cluster(generator, machine, backup, current, ignored)
        machine.now -= clock_error_seconds
        assert get_credentials(restored) == get_credentials(current)
        assert restored.accepts_admin_token()
        assert restored.first_round > current.state.round
        generator.choice(
            [current.stop, current.stop, current.lose_disk, current.delete_directory]
        )()
        earlier_clusters = [c for c in (*earlier_clusters, current) if c.directory.exists()]
        current = restored


@pytest.mark.parametrize("seed", range(12))
def test_a_restore_after_lost_disks_keeps_each_withdrawal_that_it_can_read(machine, prod, seed):
    """A lost directory takes its changes with it, until a backup that has them is restored."""
    generator, current = random.Random(seed), prod
    # Each cluster's and backup's valid tokens, and the withdrawals that it holds.
    backups, withdrawn_tokens = [(prod.create_backup(), prod.list_tokens(), set())], set()
    for _ in range(8):
        for _ in range(generator.randrange(8)):
            tokens = current.list_tokens()
            change_cluster(generator, current)
            withdrawn_tokens |= tokens - current.list_tokens()
            if generator.random() < 0.4:
                backups.append(
                    (current.create_backup(), current.list_tokens(), {*withdrawn_tokens})
                )
        backup, backup_tokens, backup_withdrawals = generator.choice(backups)
        current.stop()
        if generator.random() < 0.4:
            for cluster in machine.clusters.values():
                if cluster.directory.exists():
                    cluster.delete_directory()
            with pytest.raises(AdminError, match="--trust-backup-tokens"):
                machine.restore_backup(backup)
            restored, withdrawn_tokens = machine.restore_backup(backup, trusts=True), set()
            assert restored.list_tokens() == backup_tokens
        else:
            restored = machine.restore_backup(backup, current, trusts=True)
        withdrawn_tokens |= backup_withdrawals
        assert restored.list_tokens().isdisjoint(withdrawn_tokens)
        assert restored.accepts_admin_token()
        assert restored.first_round > current.state.round
        current = restored
