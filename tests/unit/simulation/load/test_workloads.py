"""The workloads of simulated sites."""

from protoblend.aggregation import PreparedRound
from protoblend.protocol.rounds import RoundRecord
from protoblend.simulation.history.files import HistoryPart
from protoblend.simulation.history.recorder import Recorder
from protoblend.simulation.load.clients import HeldBlend
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.load.workloads import ModelWorkload


def test_site_that_missed_the_fedapa_round_reports_no_fedapa_error(tmp_path):
    options = SimulationOptions(cluster_directory=tmp_path, compare_fedapa=True)
    workload = ModelWorkload(options, 0, Recorder(HistoryPart(tmp_path / "part.records"), 0.0))
    prepared = PreparedRound(RoundRecord(round=2), {"site": workload.build_upload()}, 64 * "0")
    (blend,) = prepared.compute_blends(["site"])
    workload.accept_blend(HeldBlend(blend.round, lambda: blend), is_first_round=False)
    assert workload.measure_error().with_fedapa is None
