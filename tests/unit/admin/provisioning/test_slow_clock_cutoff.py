"""A rotation of node keys on a machine whose clock is slow."""

from datetime import timedelta

import pytest

from protoblend.admin.provisioning import certificates
from tests.support.promises import BrokenPromiseError, check_promise


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="rotation_keeps_future_certificate: nothing records the start of a certificate that is "
    "not in the cluster directory, such as a load balancer's",
)
def test_cutoff_under_a_slow_clock_follows_every_issued_certificate(tmp_path, monkeypatch):
    authority, key = certificates.create_authority(tmp_path), certificates.generate_key()
    certificate = authority.issue_certificate(key, "node1", [], certificates.SERVER_USAGES)
    start_time = certificate.not_valid_before_utc.timestamp()
    assert authority.prepare_cutoff().next_cutoff_time > start_time
    # A larger allowance has the effect of a slow clock.
    allowance = certificates.CLOCK_SKEW_ALLOWANCE + timedelta(minutes=10)
    monkeypatch.setattr(certificates, "CLOCK_SKEW_ALLOWANCE", allowance)
    cutoff_time = authority.prepare_cutoff().next_cutoff_time
    with check_promise():
        assert cutoff_time > start_time
