"""A rotation's cutoff follows the certificates that it replaces, whatever the clocks say."""

import random
import time

import pytest

from protoblend.admin.client.tls import save_cutoff_times
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.certificates import load_authority
from protoblend.admin.provisioning.renewal import report_long_validity
from protoblend.config.generations import get_start_time
from protoblend.protocol.admin import KeyEpoch
from tests.support.certificates import DAY_SECONDS, set_released_clock
from tests.support.promises import BrokenPromiseError, check_promise


@pytest.fixture
def directory(tmp_path):
    return certificates.create_authority(tmp_path).directory


def issue_certificate(authority):
    key = certificates.generate_key()
    return authority.issue_certificate(key, "node1", [], certificates.SERVER_USAGES)


@pytest.mark.parametrize("seed", range(3))
def test_no_clock_issues_a_future_certificate_or_one_that_outlives_a_rotation(directory, seed):
    generator, epoch, start_times = random.Random(seed), KeyEpoch(), []
    for _ in range(40):
        offset_days = generator.choice([-6, -0.01, 0, 0.04, 8, 30, 3650])
        authority = load_authority(directory, time.time() + offset_days * DAY_SECONDS)
        if generator.random() < 0.3:
            authority = authority.prepare_cutoff(epoch)
            assert authority.start_time > max(start_times, default=0)
            epoch = KeyEpoch(authority.start_time)
            save_cutoff_times(directory, authority.list_next_cutoffs())
        start_times.append(get_start_time(issue_certificate(authority)))
        assert load_authority(directory).cutoff_time <= start_times[-1] < time.time()


def test_a_cutoff_follows_a_reserved_start_time_that_no_certificate_shows(directory):
    authority = load_authority(directory)
    epoch = KeyEpoch(authority.start_time + 5)
    assert authority.prepare_cutoff(epoch).start_time == epoch.start_time + 1


def test_the_epoch_comes_only_from_certificates_of_the_same_ca(directory, tmp_path_factory):
    other = certificates.create_authority(tmp_path_factory.mktemp("other"))
    own, foreign = (
        issue_certificate(set_released_clock(item, offset_days, is_recorded=False))
        for item, offset_days in ((load_authority(directory), 1), (other, 2))
    )
    assert load_authority(directory, None, [own, foreign]).start_time == get_start_time(own)


@pytest.mark.parametrize("is_recorded", [False, True])
def test_the_first_cutoff_after_an_upgrade_follows_the_released_certificates(
    directory, is_recorded
):
    """Without a record, that needs a clock at the upgrade that was not behind the issuer's."""
    released = set_released_clock(load_authority(directory), 1, is_recorded=is_recorded)
    upgrade_time = time.time() + (0 if is_recorded else DAY_SECONDS)
    authority = load_authority(directory, upgrade_time + 30 * DAY_SECONDS)
    start_time = authority.prepare_cutoff(KeyEpoch(unrecorded_until=upgrade_time)).start_time
    assert released.start_time < start_time < time.time()


def test_a_fast_clock_at_the_upgrade_does_not_delay_a_later_rotation(directory):
    epoch = KeyEpoch(unrecorded_until=time.time() + 30 * DAY_SECONDS)
    assert load_authority(directory).prepare_cutoff(epoch).start_time < time.time()


def test_a_future_cutoff_time_of_an_earlier_release_stops_a_rotation(directory):
    name = load_authority(directory).name
    save_cutoff_times(directory, {name: int(time.time()) + 23 * DAY_SECONDS})
    with pytest.raises(AdminError, match="wait until then, or create a new cluster"):
        load_authority(directory).prepare_cutoff(KeyEpoch())


def test_a_clock_that_would_issue_an_expired_certificate_is_refused(directory):
    with pytest.raises(AdminError, match="correct the clock"):
        issue_certificate(load_authority(directory, 1.0))


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="renewal_exceeds_825_days")
def test_a_renewed_certificate_is_valid_for_at_most_825_days(directory):
    """The renewal comes 30 days before the expiry, so an earlier end would leave only 118 days."""
    issue_time = time.time() + 700 * DAY_SECONDS
    certificate = issue_certificate(load_authority(directory, issue_time))
    assert certificate.not_valid_after_utc.timestamp() > issue_time + 365 * DAY_SECONDS
    with check_promise():
        assert (certificate.not_valid_after_utc - certificate.not_valid_before_utc).days <= 825


@pytest.mark.parametrize("age_days", [80, 365])
def test_only_the_clock_option_limits_a_late_renewal_to_825_days(directory, caplog, age_days):
    """The epoch may have this age, or every clock may be this fast."""
    authority = load_authority(directory, time.time() + age_days * DAY_SECONDS)
    report_long_validity(authority)
    default, shortened = map(
        issue_certificate, (authority, authority.advance_start_time(authority.issue_time))
    )
    assert get_start_time(default) < time.time()
    is_long = (default.not_valid_after_utc - default.not_valid_before_utc).days > 825
    assert is_long == ("--use-clock" in caplog.text) == (age_days == 365)
    assert (shortened.not_valid_after_utc - shortened.not_valid_before_utc).days <= 825
