"""The numbers that a driver's coordinator and site processes share, each with a single writer."""

import ctypes
import math
from multiprocessing.context import SpawnContext


class Control(ctypes.Structure):
    """Written by the coordinator. Zero means not known yet."""

    first_round: int
    # Set to end the run before its planned last round.
    round_limit: int
    open_round: int
    closes_at: float
    # The time that the open round had left when it was first seen, and the cluster's setting.
    duration_seconds: float
    interval_seconds: float
    is_stopping: bool

    _fields_ = (
        ("first_round", ctypes.c_int64),
        ("round_limit", ctypes.c_int64),
        ("open_round", ctypes.c_int64),
        ("closes_at", ctypes.c_double),
        ("duration_seconds", ctypes.c_double),
        ("interval_seconds", ctypes.c_double),
        ("is_stopping", ctypes.c_bool),
    )


class ProcessProgress(ctypes.Structure):
    """Written by one site process."""

    is_ready: bool
    # The earliest step that any of its sites has yet to complete: a round's number while it
    # uploads, and that number plus `BLEND_STEP` while it waits for the blend.
    step: float
    # The oldest round among the blends that its online sites hold, or 0 while one has none.
    blend_round: float
    receipt_count: int
    # Without those that a site has fetched again.
    blend_count: int
    # The receipts of a round after the last one, whose blends no site awaits.
    late_receipt_count: int

    _fields_ = (
        ("is_ready", ctypes.c_bool),
        ("step", ctypes.c_double),
        ("blend_round", ctypes.c_double),
        ("receipt_count", ctypes.c_int64),
        ("blend_count", ctypes.c_int64),
        ("late_receipt_count", ctypes.c_int64),
    )


BLEND_STEP = 0.5
FINISHED_STEP = math.inf


class SharedState:
    def __init__(self, context: SpawnContext, process_count: int) -> None:
        self.control = context.RawValue(Control)
        self.processes = context.RawArray(ProcessProgress, process_count)

    def get_slowest_step(self) -> float:
        return float(min(process.step for process in self.processes))
