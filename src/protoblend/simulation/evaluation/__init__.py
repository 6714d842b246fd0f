"""Measure counting error with and without sharing, with the real site model and kernel."""

from protoblend.simulation.evaluation.fleet_csv import load_fleet_csv
from protoblend.simulation.evaluation.fleet_file import load_fleet_file
from protoblend.simulation.evaluation.report import Report, build_report
from protoblend.simulation.evaluation.results import METHODS, Evaluation
from protoblend.simulation.evaluation.runner import run_evaluation
from protoblend.simulation.evaluation.sources import FleetSource, SyntheticFleet

__all__ = [
    "METHODS",
    "Evaluation",
    "FleetSource",
    "Report",
    "SyntheticFleet",
    "build_report",
    "load_fleet_csv",
    "load_fleet_file",
    "run_evaluation",
]
