"""What the inventory says about sites after a restore."""

from protoblend.config.cluster import load_cluster
from tests.support.api_client import ApiClient
from tests.support.cluster import run_cli
from tests.support.operations import enroll_sites, run_round


def test_absent_site_keeps_its_latest_round(start_cluster, new_directory, tmp_path):
    def list_latest_rounds(directory):
        sites = ApiClient(load_cluster(directory)).call_admin("GET", "/v1/admin/sites")
        return [site["latest_round"] for site in sites]

    local, path = start_cluster(1), tmp_path / "backup"
    run_round(local.cluster, tokens := enroll_sites(local.cluster))
    assert list_latest_rounds(local.directory) == [1] * len(tokens)
    explanation_path = f"/v1/admin/sites/{min(tokens)}/explanation"
    explanation = ApiClient(local.cluster).call_admin("GET", explanation_path)
    assert explanation["classes"]
    run_cli("backup", path, "--cluster", local.directory)
    local.stop()
    run_cli("restore", path, new_directory, "--nodes", 1)
    latest_rounds = list_latest_rounds(new_directory)
    assert latest_rounds == [1] * len(tokens)
    api = ApiClient(load_cluster(new_directory))
    assert api.call_admin("GET", explanation_path) == explanation
