"""The disk and network faults with the same seeds, but every upload is new and sent whole."""

import pytest

from tests.faults import test_failing_disks as disks
from tests.faults import test_network as network
from tests.support.faults.load import run_load


@pytest.fixture(autouse=True)
def send_whole_uploads(monkeypatch):
    for module in disks, network:
        monkeypatch.setattr(module, "run_delta_load", run_load)


test_disks_of_a_minority_fail = disks.test_disks_of_a_minority_fail
test_disks_of_a_majority_fail = disks.test_disks_of_a_majority_fail
test_every_disk_is_slow = disks.test_every_disk_is_slow
test_no_file_can_be_written = disks.test_no_file_can_be_written
test_node_that_must_rejoin_cannot_write = disks.test_node_that_must_rejoin_cannot_write
test_a_worker_with_a_failing_disk_still_computes = (
    disks.test_a_worker_with_a_failing_disk_still_computes
)
test_minority_is_cut_off = network.test_minority_is_cut_off
test_no_side_has_a_majority = network.test_no_side_has_a_majority
test_links_are_slow_and_lossy = network.test_links_are_slow_and_lossy
test_rounds_are_sealed_while_the_first_node_cannot_replicate = (
    network.test_rounds_are_sealed_while_the_first_node_cannot_replicate
)
