"""Python runs a signal handler only when the main thread wakes."""

import signal
import subprocess
import sys
import threading
import time

import pytest

from protoblend.site.agent import runner


def test_a_signal_that_misses_the_wait_for_input_is_handled():
    is_handled, results = threading.Event(), []

    class IdleReader:
        is_file = has_time_column = False

        def __iter__(self):
            # Let the main thread block. A signal for this thread does not interrupt it.
            time.sleep(0.2)
            signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
            results.append(is_handled.wait(10))
            return iter(())

    previous_handler = signal.signal(signal.SIGUSR1, lambda *arguments: is_handled.set())
    try:
        list(runner._read_batches(IdleReader(), None))
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    assert results == [True]


def test_sigterm_writes_the_buffered_counts():
    script = """
import signal, sys, time
from protoblend.site.agent.output_writer import OutputWriter
from protoblend.site.agent.runner import handle_sigterm
with OutputWriter(sys.stdout, has_live_input=True) as output:
    handle_sigterm(None, output)
    output.write_lines(250_000 * "7\\n")
    signal.raise_signal(signal.SIGTERM)
    while True:
        time.sleep(0.1)
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, check=False)
    assert (result.returncode, len(result.stdout)) == (-signal.SIGTERM, 500_000)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP])
def test_repeated_signal_does_not_interrupt_the_save(number):
    script = f"""
import os, signal, time
from protoblend.site.agent.runner import handle_sigterm
class Site:
    def save_checkpoint(self):
        os.kill(os.getpid(), {number:d})
        time.sleep(0.1)
        print("saved", flush=True)
signal.signal(signal.SIGHUP, signal.SIG_DFL)
handle_sigterm(Site())
signal.raise_signal({number:d})
while True:
    time.sleep(0.1)
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, check=False)
    assert (result.returncode, result.stdout) == (-number, b"saved\n")


def test_sigterm_reports_a_slow_save_and_exits_once_it_ends():
    script = """
import signal, sys, time
from protoblend.site.agent import runner
class Site:
    def save_checkpoint(self):
        sys.stdin.readline()
        print("saved", flush=True)
runner._SLOW_SAVE_SECONDS = 0.1
runner.handle_sigterm(Site())
signal.raise_signal(signal.SIGTERM)
while True:
    time.sleep(0.1)
"""
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", script], **pipes) as process:
        try:
            assert process.stderr.readline().startswith(b"still saving the state")
            assert process.poll() is None
            assert process.communicate(b"\n", 10)[0] == b"saved\n"
            assert process.returncode == -signal.SIGTERM
        finally:
            process.kill()


def test_sigterm_prints_the_counts_and_exits_although_the_save_stalls():
    script = """
import signal, threading, time
from protoblend.site.agent import runner
class Site:
    def save_checkpoint(self):
        threading.Event().wait()
class Output:
    def flush_lines(self):
        print("counts", flush=True)
runner._SLOW_SAVE_SECONDS, runner._SAVE_TIMEOUT_SECONDS = 0.1, 0.2
runner.handle_sigterm(Site(), Output())
signal.raise_signal(signal.SIGTERM)
while True:
    time.sleep(0.1)
"""
    command = [sys.executable, "-c", script]
    result = subprocess.run(command, capture_output=True, check=False, timeout=30)
    assert (result.returncode, result.stdout) == (-signal.SIGTERM, b"counts\n")
    assert b"the state is not saved after 0.2 s" in result.stderr
