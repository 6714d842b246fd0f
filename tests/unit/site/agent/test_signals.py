"""Python runs a signal handler only when the main thread wakes."""

import signal
import threading
import time

from protoblend.site.agent import runner


def test_a_signal_that_misses_the_wait_for_input_is_handled():
    is_handled, results = threading.Event(), []

    class IdleReader:
        is_file = False

        def __iter__(self):
            # Let the main thread block. A signal for this thread does not interrupt it.
            time.sleep(0.2)
            signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
            results.append(is_handled.wait(10))
            return iter(())

    previous_handler = signal.signal(signal.SIGUSR1, lambda *arguments: is_handled.set())
    try:
        list(runner._read_batches(IdleReader()))
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    assert results == [True]
