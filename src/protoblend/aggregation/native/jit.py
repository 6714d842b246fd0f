"""The Numba settings of every kernel, and the thread pool that runs them."""

import contextvars
import threading
from collections.abc import Callable
from concurrent.futures import CancelledError, ThreadPoolExecutor
from typing import Any, TypeVar, cast

import numba

from protoblend.aggregation.native.cache import KernelCache

Function = TypeVar("Function", bound=Callable[..., Any])
Result = TypeVar("Result")

# No fastmath, so LLVM neither reorders nor fuses floating-point operations. Without the runtime
# (`_nrt`) a kernel cannot allocate, and threads do not contend for reference counts.
_OPTIONS = {"nogil": True, "error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}
# Once this event is set, `map_ranges` starts no further range.
_cancellation = contextvars.ContextVar[threading.Event | None]("cancellation", default=None)


def compile_kernel(function: Function) -> Function:
    """Compile a function that only Python calls. It releases the GIL and is cached on disk."""
    kernel = numba.njit(**_OPTIONS)(function)
    kernel._cache = KernelCache(f"{function.__module__}.{function.__qualname__}")
    # Unlike `kernel`, its method cannot be called by compiled code. See `KernelCache`.
    return cast(Function, kernel.__call__)


def compile_subroutine(function: Function) -> Function:
    """Compile a function that only kernels call."""
    # Unlike `njit`, this does not compile another copy for each integer literal in a call.
    return cast(Function, numba.extending.register_jitable(**_OPTIONS)(function))


def compile_inline(function: Function) -> Function:
    """Like `compile_subroutine`, for a hot call: passing an array costs seven or more stores."""
    return cast(Function, numba.extending.register_jitable(forceinline=True, **_OPTIONS)(function))


def define_intrinsic(function: Callable[..., Any]) -> Callable[..., Any]:
    """Register a function that returns a Numba signature and an LLVM IR generator."""
    return cast(Callable[..., Any], numba.extending.intrinsic(function))


def call_cancellable(is_cancelled: threading.Event, function: Callable[[], Result]) -> Result:
    """Call `function`, whose kernels raise `CancelledError` soon after `is_cancelled` is set."""
    context = contextvars.copy_context()
    context.run(_cancellation.set, is_cancelled)
    return context.run(function)


def map_ranges(
    function: Callable[[int, int], Result], item_count: int, range_size: int, thread_count: int
) -> list[Result]:
    """Call `function(start, stop)` on consecutive ranges that cover `item_count` items."""
    starts = range(0, item_count, max(range_size, 1))
    stops = [min(start + range_size, item_count) for start in starts]
    is_cancelled = _cancellation.get()

    def call_range(start: int, stop: int) -> Result:
        if is_cancelled and is_cancelled.is_set():
            raise CancelledError
        return function(start, stop)

    if thread_count == 1 or len(starts) <= 1:
        return list(map(call_range, starts, stops))
    with ThreadPoolExecutor(thread_count, "aggregation") as executor:
        return list(executor.map(call_range, starts, stops))


def start_call(function: Callable[[], Result], thread_count: int) -> Callable[[], Result]:
    """Return a function that returns the result. With several threads, work starts at once."""
    if thread_count == 1:
        return function
    executor = ThreadPoolExecutor(1, "aggregation")
    future = executor.submit(contextvars.copy_context().run, function)
    executor.shutdown(wait=False)
    return future.result
