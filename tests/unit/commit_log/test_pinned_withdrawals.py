"""A withdrawal voids the blends that sites have retained, whichever algorithm version is pinned."""

import pytest

from protoblend.aggregation import PreparedRound
from tests.support.linear_sites import BUS_TAGS, create_cohort
from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.commit_log.test_withdrawals import change_site, close_round, create_fleet


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="pinned_algorithm_keeps_revoked_peer: below version 3, the settings digest ignores a "
    "revocation",
)
def test_revocation_changes_the_settings_digest_of_algorithm_version_2():
    def count_digests(algorithm_version):
        state, uploads = (
            create_fleet(algorithm_version=algorithm_version),
            create_cohort("bus", range(3), range(4), BUS_TAGS),
        )
        close_round(state, "st")
        change_site(state, "revoke")
        close_round(state, "t")
        rounds = (
            PreparedRound(state.unsealed_rounds[number].record, uploads, "") for number in (1, 2)
        )
        return len({item.compute_blends(["bus-0"])[0].settings_digest for item in rounds})

    assert count_digests(3) == 2
    digest_count = count_digests(2)
    with check_promise():
        assert digest_count == 2
