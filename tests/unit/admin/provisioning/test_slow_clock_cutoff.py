"""A rotation of node keys on a machine whose clock is, or was, wrong."""

import time
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest

from protoblend.admin.client.tls import save_cutoff_times
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.issued import ISSUED_FILE
from tests.support.promises import BrokenPromiseError, check_promise


def issue_certificate(authority):
    """Return its start time."""
    key = certificates.generate_key()
    certificate = authority.issue_certificate(key, "node1", [], certificates.SERVER_USAGES)
    return certificate.not_valid_before_utc.timestamp()


def set_clock_lag(monkeypatch, lag):
    """A larger allowance has the effect of a slow clock."""
    allowance = certificates.CLOCK_SKEW_ALLOWANCE + lag
    monkeypatch.setattr(certificates, "CLOCK_SKEW_ALLOWANCE", allowance)


def test_cutoff_under_a_slow_clock_follows_every_issued_certificate(tmp_path, monkeypatch):
    authority = certificates.create_authority(tmp_path)
    start_time = issue_certificate(authority)
    assert authority.prepare_cutoff().next_cutoff_time > start_time
    set_clock_lag(monkeypatch, timedelta(minutes=10))
    for item in (authority, certificates.load_authority(tmp_path)):
        assert item.prepare_cutoff().next_cutoff_time > start_time


def test_the_nodes_clocks_cover_a_certificate_without_a_record(tmp_path, monkeypatch):
    authority = certificates.create_authority(tmp_path)
    start_time = issue_certificate(authority)
    (tmp_path / ISSUED_FILE).unlink()
    slow_time = datetime.now(UTC) - timedelta(minutes=10)
    monkeypatch.setattr(certificates, "datetime", SimpleNamespace(now=lambda zone: slow_time))
    assert authority.prepare_cutoff([], time.time()).next_cutoff_time > start_time
    assert authority.prepare_cutoff([], time.time() + 1e8).next_cutoff_time < time.time()


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="rotation_keeps_future_certificate: neither a record nor a clock shows its start time",
)
def test_cutoff_follows_an_unrecorded_certificate_from_a_fast_clock(tmp_path, monkeypatch):
    authority = certificates.create_authority(tmp_path)
    with monkeypatch.context() as patch:
        set_clock_lag(patch, timedelta(hours=-1))
        start_time = issue_certificate(authority)
    (tmp_path / ISSUED_FILE).unlink()
    cutoff_time = authority.prepare_cutoff([], time.time()).next_cutoff_time
    with check_promise():
        assert cutoff_time > start_time


def test_a_cutoff_that_a_fast_clock_puts_after_the_cluster_time_is_refused(tmp_path):
    authority = certificates.create_authority(tmp_path)
    cluster_time = time.time() - timedelta(days=6).total_seconds()
    assert authority.prepare_cutoff([], cluster_time).next_cutoff_time < cluster_time
    with pytest.raises(AdminError, match="clock is 8 days ahead of the cluster's"):
        authority.prepare_cutoff([], time.time() - timedelta(days=8).total_seconds())


def save_future_cutoff(directory, monkeypatch):
    """Return the authority after a rotation during which all clocks were 30 days fast."""
    authority = certificates.create_authority(directory)
    fast_time = datetime.now(UTC) + timedelta(days=30)
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "datetime", SimpleNamespace(now=lambda zone: fast_time))
        authority = authority.prepare_cutoff([], fast_time.timestamp())
    save_cutoff_times(directory, authority.list_next_cutoffs())
    return certificates.load_authority(directory)


def test_a_future_cutoff_time_is_reported_without_the_advice_to_renew(tmp_path, monkeypatch):
    authority, path = save_future_cutoff(tmp_path, monkeypatch), tmp_path / "node.pem"
    key = certificates.generate_key()
    certificate = authority.issue_certificate(key, "node1", [], certificates.NODE_USAGES)
    certificates.write_certificates(path, [certificate])
    with pytest.raises(AdminError, match="wait until then, or create a new cluster") as caught:
        authority.prepare_cutoff([path])
    assert "certificates renew" not in str(caught.value)


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="shared_fast_clock_rotation_locks_out: no certificate starts before the cutoff time",
)
def test_a_renewal_recovers_from_a_rotation_under_a_shared_fast_clock(tmp_path, monkeypatch):
    start_time = issue_certificate(save_future_cutoff(tmp_path, monkeypatch))
    with check_promise():
        assert start_time <= time.time()
