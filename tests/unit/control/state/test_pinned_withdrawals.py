"""A withdrawal voids the blends that sites have retained, also with algorithm version 2."""

from protoblend.aggregation import PreparedRound
from tests.support.linear_sites import BUS_TAGS, create_cohort
from tests.unit.control.state.test_withdrawals import change_site, close_round, create_fleet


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
    assert count_digests(2) == 2
