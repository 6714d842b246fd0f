"""Run a function over batches in forked processes.

Forked workers share the parent's fleet arrays and prepared rounds copy-on-write, so memory does
not grow with the process count, and only batches and results are pickled.
"""

import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from typing import Any, TypeVar

Batch = TypeVar("Batch")
Result = TypeVar("Result")

# Set in worker processes only.
_worker_function: Callable[[Any], Any]


def map_batches(
    function: Callable[[Batch], Result], batches: Sequence[Batch], process_count: int
) -> Iterator[Result]:
    """Yield `function(batch)` in order. `function` may be a closure."""
    process_count = min(process_count, len(batches))
    if process_count <= 1:
        yield from map(function, batches)
        return
    context = multiprocessing.get_context("fork")
    executor = ProcessPoolExecutor(process_count, context, _initialize_worker, (function,))
    try:
        yield from executor.map(_run_batch, batches)
    except BrokenProcessPool:
        raise ChildProcessError(
            f"one of {process_count} worker processes was killed, as happens when memory runs out; "
            "run again with fewer --processes"
        ) from None
    finally:
        executor.shutdown(cancel_futures=True)


def _initialize_worker(function: Callable[[Any], Any]) -> None:
    global _worker_function
    _worker_function = function
    # The parent handles an interrupt, by cancelling the remaining batches.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=_exit_after_parent, daemon=True).start()


def _exit_after_parent() -> None:
    """Without this, the workers of a killed parent would wait for a batch forever."""
    parent = multiprocessing.parent_process()
    assert parent is not None
    parent.join()
    os._exit(1)


def _run_batch(batch: Any) -> Any:
    return _worker_function(batch)
