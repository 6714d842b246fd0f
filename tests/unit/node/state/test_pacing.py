from protoblend.node.state.pacing import (
    MAX_BATCH_INTERVAL_SECONDS,
    SHORTAGE_INTERVAL_SECONDS,
    BatchPacer,
)


def list_intervals(samples):
    """Return the interval after each of `samples`, which are 0.25 s apart."""
    pacer, intervals = BatchPacer(), []
    for is_short_of_cpu in samples:
        pacer.record_sample(0.25, is_short_of_cpu=is_short_of_cpu)
        intervals.append(pacer.get_interval_seconds())
    return intervals


def test_brief_shortages_cause_no_pacing():
    assert set(list_intervals(20 * (4 * [True] + 4 * [False]))) == {0}


def test_a_lasting_shortage_raises_the_interval_to_its_maximum_despite_idle_moments():
    intervals = list_intervals(20 * [True, True, True, False])
    assert max(intervals) == SHORTAGE_INTERVAL_SECONDS
    assert min(intervals[40:]) > 0.8 * SHORTAGE_INTERVAL_SECONDS


def test_pacing_ends_within_two_seconds_however_long_the_shortage_was():
    assert list_intervals(1000 * [True] + 8 * [False])[-1] == 0


def test_only_a_large_fleet_is_paced_without_a_shortage():
    intervals = [BatchPacer().get_interval_seconds(count) for count in (4000, 10**6)]
    assert intervals[0] < 0.005
    assert intervals[1] == MAX_BATCH_INTERVAL_SECONDS
