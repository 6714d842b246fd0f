"""The sites that have had a receipt during an overload take bounded memory."""

import pytest

from protoblend.ingest import admission
from protoblend.protocol.errors import ProblemError


def test_the_served_sites_are_forgotten_at_their_limit(monkeypatch):
    monkeypatch.setattr(admission, "_MAX_SERVED_SITE_COUNT", 4)
    limiter, counts = admission.UploadAdmission(lambda: 1000.0), []
    for _ in range(admission.MAX_UPLOAD_COUNT):
        limiter.start_upload()
    with pytest.raises(ProblemError):
        limiter.admit_upload("refused", 0.0, 0.0)
    for index in range(7):
        limiter.record_commit(f"site-{index}")
        counts.append(len(limiter._served_site_ids))
    assert counts == [1, 2, 3, 4, 0, 1, 2]
