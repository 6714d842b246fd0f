"""Computes blends from uploads, bit-identically on every machine. No I/O, clock or randomness."""

from protoblend.aggregation.arrays import Aggregate, aggregate
from protoblend.aggregation.columns import UploadColumns, describe_uploads
from protoblend.aggregation.golden import verify_golden_digest, verify_version_once
from protoblend.aggregation.native.jit import call_cancellable
from protoblend.aggregation.references import predict_references, select_references
from protoblend.aggregation.rounds import PreparedRound
from protoblend.aggregation.spaces import BlendTile
from protoblend.protocol.parameters import (
    SUPPORTED_ALGORITHM_VERSIONS,
    select_parameters,
    validate_parameters,
)

__all__ = [
    "SUPPORTED_ALGORITHM_VERSIONS",
    "Aggregate",
    "BlendTile",
    "PreparedRound",
    "UploadColumns",
    "aggregate",
    "call_cancellable",
    "describe_uploads",
    "predict_references",
    "select_parameters",
    "select_references",
    "validate_parameters",
    "verify_golden_digest",
    "verify_version_once",
]
