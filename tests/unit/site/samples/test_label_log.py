import numpy as np

from protoblend.site.samples.label_log import LABEL_MASK, NO_LABEL, LabelLog

KEYS = np.random.default_rng(0).integers(-(2**63), 2**63, 300_000) & ~LABEL_MASK


def test_log_finds_the_latest_label_of_a_key_and_keeps_the_order():
    entries = np.concatenate([KEYS | 7, KEYS[[5, -1, -1]] | [1, 9, 2]])
    log = LabelLog()
    for batch in np.array_split(entries, 37):
        log = log.append_entries(batch)
    assert np.array_equal(log.to_array(), entries)
    assert (log.find_labels(KEYS[6:-1]) == 7).all()
    keys = np.append(KEYS[[5, -1]], [-(2**63), 3200])
    assert log.find_labels(keys).tolist() == [1, 2, NO_LABEL, NO_LABEL]


def test_appends_to_a_long_log_rebuild_few_entries():
    log, rebuilt_count = LabelLog().append_entries(KEYS[:200_000]), 0
    for batch in np.array_split(KEYS[200_000:], 400):
        previous, log = log, log.append_entries(batch)
        reused = {id(chunk) for chunk in previous.chunks}
        rebuilt_count += sum(len(chunk.offsets) for chunk in log.chunks if id(chunk) not in reused)
    assert rebuilt_count < 5 * 100_000
