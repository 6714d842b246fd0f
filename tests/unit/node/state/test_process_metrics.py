"""The `process_*` metrics of a node whose front end exits."""

import subprocess
import sys

from protoblend.node.state.process_metrics import NodeProcessCollector

FRONT_END = "import time\nwhile time.process_time() < 0.5: pass\nprint(flush=True)\ninput()"


def test_cpu_counter_does_not_decrease_when_a_front_end_exits():
    def read_cpu_seconds():
        families = {family.name: family for family in collector.collect()}
        return families["process_cpu_seconds"].samples[0].value

    with subprocess.Popen(
        [sys.executable, "-c", FRONT_END], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        collector = NodeProcessCollector(lambda: [process.pid] if process.poll() is None else [])
        assert process.stdout.readline()
        before_seconds = read_cpu_seconds()
        process.communicate(b"\n")
    after_seconds = read_cpu_seconds()
    assert after_seconds >= before_seconds
