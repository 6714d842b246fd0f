import random

from protoblend.site.client.timing import draw_retry_seconds


def test_a_shed_site_retries_often_before_the_blend_deadline(monkeypatch):
    monkeypatch.setattr(random, "uniform", max)
    attempt_times = [0.0]
    while attempt_times[-1] < 55:
        attempt_times.append(attempt_times[-1] + 1 + draw_retry_seconds(attempt_times[-1], 2))
    assert sum(35 < time < 55 for time in attempt_times) >= 6
