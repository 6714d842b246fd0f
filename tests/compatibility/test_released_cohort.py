"""A new device learns from a cohort of version 0.2.0 that has its columns."""

import numpy as np
import pytest

from tests.support.agent_rows import draw_features, format_rows, parse_counts
from tests.support.cluster import run_cli, run_cli_json
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.released import create_released_environment

LABELS = np.repeat(np.arange(5), 60)


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="new_device_misses_released_cohort: if the first site has other names, a new device "
    "gets a space of its own",
)
def test_new_device_joins_a_released_cohort_whose_names_differ_from_the_first_site(
    embedded_cluster, tmp_path
):
    cluster, released = embedded_cluster.cluster, create_released_environment("0.2.0")
    site_ids = ["first", "donor-1", "donor-2", "old", "new"]
    tokens = run_cli_json("sites", "enroll", "--cluster", cluster.directory, *site_ids)

    def run_agent(site_id):
        is_donor = site_id.startswith("donor")
        text = format_rows(
            draw_features(LABELS, site_ids.index(site_id)), LABELS if is_donor else None
        )
        text = text.replace("f", "g") if site_id == "first" else text
        (token_path := tmp_path / f"{site_id}.token").write_text(tokens[site_id])
        options = ["--site-id", site_id, "--token-file", token_path, "--url", cluster.urls[0]]
        options += [
            "--ca",
            cluster.ca_path,
            "--state",
            tmp_path / site_id,
            "--tag",
            "room_type=bus",
        ]
        environment = released if is_donor or site_id == "old" else None
        return parse_counts(run_cli("site", "run", *options, input=text, env=environment).stdout)

    for site_id in site_ids:
        run_agent(site_id)
    run_cli("rounds", "close", "--cluster", cluster.directory)
    assert None not in run_agent("old")
    counts = run_agent("new")
    with check_promise():
        assert None not in counts
