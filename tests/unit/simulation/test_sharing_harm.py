"""Sharing may harm at most 2% of the sites of this generated scenario."""

from dataclasses import replace

import numpy as np

from benchmarks.accuracy.regression import MAX_HARMED_FRACTION
from protoblend.evaluation import SyntheticFleet, run_evaluation
from protoblend.evaluation.metrics import HARM_THRESHOLD
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS


def test_sharing_harms_few_sites_with_correlated_rows():
    scenario = replace(SCENARIOS["correlated"], site_count=40, test_sample_count=300)
    fleet = SyntheticFleet(GENERATORS["multipath"], scenario, 401)
    evaluation = run_evaluation(fleet, ["none", "peer"], process_count=1, in_order=False)
    losses = evaluation.compute_site_mae("peer") - evaluation.compute_site_mae("none")
    assert np.mean(losses > HARM_THRESHOLD) <= MAX_HARMED_FRACTION
    assert losses.mean() < -0.02
