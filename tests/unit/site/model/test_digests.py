import numpy as np

from protoblend.site.model.digests import DigestLog

DIGESTS = np.random.default_rng(0).integers(-(2**63), 2**63, 300_000)


def test_log_finds_every_label_of_a_row_and_keeps_the_order():
    digests, log = np.concatenate([DIGESTS, DIGESTS[[5, -1]] ^ 1]), DigestLog()
    for batch in np.array_split(digests, 37):
        log = log.append_digests(batch)
    assert np.array_equal(log.to_array(), digests)
    found = log.find_same_rows(np.append(DIGESTS[[5, -1]] ^ 2, 12345))
    assert sorted(found) == sorted(digests[[5, -3, -2, -1]])


def test_appends_to_a_long_log_rebuild_few_digests():
    log, rebuilt_count = DigestLog().append_digests(DIGESTS[:200_000]), 0
    for batch in np.array_split(DIGESTS[200_000:], 400):
        previous, log = log, log.append_digests(batch)
        reused = {id(chunk) for chunk in previous.chunks}
        rebuilt_count += sum(len(chunk.offsets) for chunk in log.chunks if id(chunk) not in reused)
    assert rebuilt_count < 5 * 100_000
