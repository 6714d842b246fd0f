import pytest

from protoblend.node.access import authentication
from protoblend.node.access.authentication import RateLimiter, SiteCredential
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.limits import SITE_REQUEST_BURST


def test_a_replaced_token_does_not_use_up_the_requests_of_its_site(monkeypatch):
    monkeypatch.setattr(authentication.time, "monotonic", lambda: 0.0)
    limiter, replaced = RateLimiter(), SiteCredential("bus-1", 1)
    with pytest.raises(ProblemError, match="site bus-1 exceeds"):
        list(map(limiter.admit_request, [replaced] * int(2 * SITE_REQUEST_BURST)))
    limiter.admit_request(SiteCredential("bus-1", 2))
