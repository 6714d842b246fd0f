"""A restore after two running clusters changed the same sites."""

from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.ports import allocate_ports
from protoblend.config.cluster import load_cluster
from tests.support.api_client import ApiClient
from tests.support.cluster import run_cli, run_cli_json
from tests.support.operations import call_until_answered


def change_site(cluster, action, **tags):
    """Return the site's token."""
    body = {"site_ids": ["bus"], "action": action, "cohorts": {"bus": tags}}
    return ApiClient(cluster).call_admin("POST", "/v1/admin/sites", body)["bus"]


def test_the_named_cluster_counts_and_the_other_is_printed(start_cluster, new_directory, tmp_path):
    old, backup, directory = start_cluster(1), tmp_path / "old.zip", tmp_path / "moved"
    tokens = [change_site(old.cluster, "enroll", room_type="bus", hardware="ac")]
    run_cli("backup", backup, "--cluster", old.directory)
    run_cli("restore", backup, directory, "--host", f"127.0.0.1:{allocate_ports(4)}")
    with LocalCluster(directory) as new:
        tokens.append(change_site(new.cluster, "rotate", room_type="tram", hardware="ax"))
        tokens.append(change_site(old.cluster, "rotate"))
        change_site(old.cluster, "enroll", hardware="be")
        change_site(new.cluster, "enroll")
        result = run_cli("restore", backup, new_directory, "--cluster", directory, "--nodes", 1)
    restored = load_cluster(new_directory)
    responses = [call_until_answered(restored, t, "GET", "/v1/rounds/current") for t in tokens]
    assert [status for status, _ in responses] == [401, 200, 401]
    assert change_site(restored, "enroll") == tokens[1]
    [site] = ApiClient(restored).call_admin("GET", "/v1/admin/sites")
    assert (site["room_type"], site["hardware"]) == ("tram", "ax")
    assert f"only {old.directory} has for the sites: bus." in result.stdout
    assert f"room_type or hardware that {old.directory} has for: bus." in result.stdout


def test_an_admin_token_that_the_other_cluster_withdrew_is_replaced(
    start_cluster, new_directory, tmp_path
):
    old, backup, directory = start_cluster(1), tmp_path / "old.zip", tmp_path / "moved"
    site_token, withdrawn_token = change_site(old.cluster, "enroll"), old.cluster.admin_token
    ana = run_cli_json("operators", "add", "ana", "--role", "admin", "--cluster", old.directory)
    run_cli("backup", backup, "--cluster", old.directory)
    run_cli("restore", backup, directory, "--host", f"127.0.0.1:{allocate_ports(4)}")
    run_cli("secrets", "rotate", "admin", "--cluster", old.directory)
    options = "--cluster", directory, "--nodes", 1, "--trust-backup-tokens"
    result = run_cli("restore", backup, new_directory, *options)
    restored = load_cluster(new_directory)
    tokens = withdrawn_token, restored.admin_token, site_token
    responses = [call_until_answered(restored, t, "GET", "/v1/rounds/current") for t in tokens]
    assert [status for status, _ in responses] == [401, 200, 200]
    assert "The new one is in admin.token" in result.stdout
    # Both admins still decrypt the site keys.
    assert change_site(restored, "enroll") == site_token
    request = "POST", "/v1/admin/sites", {"site_ids": ["bus"]}
    assert call_until_answered(restored, ana["token"], *request) == (200, {"bus": site_token})
