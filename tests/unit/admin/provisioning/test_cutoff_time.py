"""A rotation's cutoff follows the certificates that it replaces, whatever the operator's clock."""

from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.bundles import create_cluster


def prepare_cutoff(directory, monkeypatch, clock_lag):
    create_cluster(directory, ["a", "b", "c"], [])
    slow_time = datetime.now(UTC) - clock_lag
    monkeypatch.setattr(certificates, "datetime", SimpleNamespace(now=lambda zone: slow_time))
    return certificates.load_authority(directory).prepare_cutoff(directory.glob("*/node.pem"))


def test_a_slow_clock_leaves_no_replaced_certificate_valid(tmp_path, monkeypatch):
    authority = prepare_cutoff(tmp_path / "cluster", monkeypatch, timedelta(hours=1))
    replaced = certificates.load_certificates(tmp_path / "cluster/node3/node.pem")[0]
    assert authority.next_cutoff_time > replaced.not_valid_before_utc.timestamp()


def test_certificates_that_have_not_started_stop_a_rotation(tmp_path, monkeypatch):
    with pytest.raises(AdminError, match="clock"):
        prepare_cutoff(tmp_path / "cluster", monkeypatch, timedelta(days=8))
