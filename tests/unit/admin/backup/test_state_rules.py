"""A restore accounts for every field of the state."""

import itertools

import pytest

from protoblend.admin.backup.state_rules import FIELDS_BY_RULE, Rule
from protoblend.admin.client.saved_registry import SavedRegistry, save_registry
from protoblend.control.state import commands
from protoblend.control.state.key_record import KeyRecord
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.registry import DEVICE_KEY_INDEX
from protoblend.control.state.sites import SiteRecord
from protoblend.control.state.snapshots import encode_state
from protoblend.protocol.uploads import compute_digest


def test_each_field_of_the_state_has_one_rule():
    names = itertools.chain.from_iterable(FIELDS_BY_RULE.values())
    assert sorted(names) == sorted(ClusterState.__struct_fields__)
    # `merge_key_records` merges the fingerprints, and `create_restored_record` resets the rest.
    assert KeyRecord.__struct_fields__ == (
        *("epoch", "refused_node_names", "replaced_fingerprints", "withdrawn_fingerprints"),
    )


def test_the_saved_registry_has_each_field_that_comes_from_the_old_cluster():
    names = {*FIELDS_BY_RULE[Rule.TAKEN], *FIELDS_BY_RULE[Rule.MERGED]}
    assert names <= set(SavedRegistry.__struct_fields__)


def restore_later_state(machine, prod, backup, source):
    if source == "saved registry":
        save_registry(prod.cluster, encode_state(prod.state))
        prod.lose_disk()
    elif source == "disks":
        prod.stop()
    return machine.restore_backup(backup, prod, "host", trusts=source == "saved registry").state


SOURCES = ["running", "disks", "saved registry"]


@pytest.mark.parametrize("source", SOURCES)
def test_later_changes_follow_the_rules(machine, prod, source):
    prod.state.space_definitions.entries["space/columns"] = "reversed", "a"
    backup, old_settings = prod.create_backup(), prod.state.settings
    prod.apply_command(commands.ReplaceSpace, "spaces replace", space="space", site_id="b")
    prod.state.space_definitions.replacements["space/columns"] = "correct", "b"
    prod.close_round()
    changes = {"upload_retention_rounds": 2}
    prod.apply_command(commands.ChangeSettings, "settings set", changes=changes)
    prod.change_site("exclude", "a")
    state = restore_later_state(machine, prod, backup, source)
    assert state.space_definitions.get_value("space/columns") == "correct"
    for name in FIELDS_BY_RULE[Rule.TAKEN]:
        assert getattr(state, name) == getattr(prod.state, name), name
    assert state.settings == old_settings != prod.state.settings


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("feature_level", [4, 5, commands.FEATURE_LEVEL])
def test_a_change_that_a_restore_keeps_is_recognized_by_its_change_id(machine, prod, source):
    backup, fields = prod.create_backup(), {"site_ids": ["a"], "action": "exclude"}
    prod.apply_command(commands.ChangeSites, "sites exclude", "a", change_id="1", **fields)
    state = restore_later_state(machine, prod, backup, source)
    assert state.excluded_sites == {"a"}
    assert state.has_applied_change("1")


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("feature_level", [2, 3, 4, 5])
def test_a_backup_of_any_level_gets_the_later_keys(machine, prod, source):
    backup, machine.feature_level = prod.create_backup(), commands.FEATURE_LEVEL
    prod.state.raise_versions(commands.NEWEST_VERSIONS)
    keys = {"replaced_fingerprints": ["a" * 64, "b" * 64], "withdrawn_fingerprints": ["a" * 64]}
    prod.apply_command(commands.RecordKeys, "secrets rotate nodes", **keys)
    state = restore_later_state(machine, prod, backup, source)
    assert {name: list(getattr(state.key_record, name)) for name in keys} == keys


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("feature_level", [4, commands.FEATURE_LEVEL])
def test_a_later_device_inherits_no_round_of_a_site_that_was_deleted_after_the_backup(
    machine, prod, source
):
    """`b` was replaced before the backup, and is rotated after it."""
    prod.change_site("delete", "b")
    prod.issue_token("b")
    prod.close_round()
    machine.payloads[digest := compute_digest(b"upload")] = b"upload"
    uploads = [commands.UploadReference(site_id, 0, digest, "space") for site_id in "ab"]
    prod.state.apply(commands.CommitUploads(round=2, epoch=0, uploads=uploads))
    prod.close_round()
    backup = prod.create_backup()
    prod.change_site("delete", "a")
    for site_id in "ab":
        prod.issue_token(site_id)
    state = restore_later_state(machine, prod, backup, source)
    assert state.latest_rounds.collect_rounds() == {"b": -2}


def test_the_keys_of_a_linked_cluster_are_merged(machine, prod):
    backup = prod.create_backup()
    successor = machine.restore_backup(backup, prod, "host")
    for cluster, key in ((prod, "a" * 64), (successor, "b" * 64)):
        keys = {"replaced_fingerprints": [key], "withdrawn_fingerprints": [key]}
        cluster.apply_command(commands.RecordKeys, "secrets rotate nodes", **keys)
    record = machine.restore_backup(backup, successor, "host").state.key_record
    assert record.replaced_fingerprints == record.withdrawn_fingerprints == ("a" * 64, "b" * 64)


@pytest.mark.parametrize("successor_level", [5, commands.FEATURE_LEVEL])
def test_a_linked_clusters_withdrawn_joins_and_change_ids_are_merged(
    machine, prod, successor_level
):
    """Below level 6, only the restore itself records the join that it withdraws."""
    prod.state.sites["device"] = SiteRecord(7, verifier=bytes(16), key_index=DEVICE_KEY_INDEX)
    prod.close_round()
    backup = prod.create_backup()
    successor = machine.restore_backup(backup, prod, "host")
    successor.state.feature_level = successor_level
    successor.apply_command(
        commands.DeleteSites, "sites delete", "device", site_ids=["device"], change_id="1"
    )
    state = machine.restore_backup(backup, prod, "host").state
    assert not state.has_token("device")
    assert state.list_withdrawn_generations("device") == [7]
    assert state.has_applied_change("1") or successor_level == 5
