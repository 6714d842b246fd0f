"""The list of size thresholds matches the product."""

import pytest

from tests.support.large_fleet.scaling import ScaledCode
from tests.support.large_fleet.thresholds import RARELY_CROSSED_NAMES


def test_each_listed_threshold_exists(tmp_path):
    assert ScaledCode(tmp_path).observed_names >= RARELY_CROSSED_NAMES


def test_a_threshold_that_no_longer_exists_fails_the_scaling(tmp_path):
    with pytest.raises(AssertionError, match=r"rounds\.inputs\._RENAMED_COUNT"):
        ScaledCode(tmp_path, {"rounds.inputs": {"_RENAMED_COUNT": 1}})
