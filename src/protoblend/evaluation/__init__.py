"""Measure counting error with and without sharing, with the real site model and kernel."""

from protoblend.evaluation.fleet_csv import load_fleet_csv
from protoblend.evaluation.fleet_file import load_fleet_file
from protoblend.evaluation.report import EvaluationReport, build_report
from protoblend.evaluation.results import METHODS, Evaluation
from protoblend.evaluation.runner import run_evaluation
from protoblend.evaluation.sources import FleetSource, SyntheticFleet

__all__ = [
    "METHODS",
    "Evaluation",
    "EvaluationReport",
    "FleetSource",
    "SyntheticFleet",
    "build_report",
    "load_fleet_csv",
    "load_fleet_file",
    "run_evaluation",
]
