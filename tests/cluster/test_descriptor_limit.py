import concurrent.futures
import resource
import time

from tests.support.operations import call_node, call_until_answered


def test_node_without_descriptors_logs_little_and_recovers(start_cluster):
    local = start_cluster(1)
    node_pid, log_path = local.get_pid("node1"), local.get_log_path("node1")
    request = local.cluster, local.cluster.admin_token, "GET", "/v1/admin/rounds"
    limits = resource.prlimit(node_pid, resource.RLIMIT_NOFILE)
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        resource.prlimit(node_pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        # Concurrent requests make a front end open new connections to the state process.
        for _ in range(8):
            pool.submit(call_node, *request)
        time.sleep(1)
        resource.prlimit(node_pid, resource.RLIMIT_NOFILE, limits)

    assert call_until_answered(*request)[0] == 200
    assert len(log_path.read_text().splitlines()) < 200
