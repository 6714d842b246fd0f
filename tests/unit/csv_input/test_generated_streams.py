import collections

from tests.support.generated_streams import check_stream


def test_every_row_of_an_ordinary_stream_is_read():
    assert [n for n in range(500) if check_stream(n, is_hostile=False) != "complete"] == []


def test_no_row_of_a_hostile_stream_is_misread():
    seeds = collections.defaultdict(list)
    for seed in range(2500):
        seeds[check_stream(seed, is_hostile=True)].append(seed)
    assert seeds["misread"] == []
    assert len(seeds["complete"]) > 500
    assert len(seeds["refused"]) > 500
