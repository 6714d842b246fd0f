import json
import subprocess
import sys

PROGRAM = """
import logging
from protoblend.node.logs import configure_logging
configure_logging("node1", "info")
for number in range(20_000):
    logging.warning("%d", number)
print("logged", flush=True)
input()
logging.warning("last")
"""


def test_a_full_pipe_blocks_nobody_and_the_dropped_lines_are_counted():
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", PROGRAM], text=True, **pipes) as process:
        assert process.stdout.readline() == "logged\n"
        lines = [process.stderr.readline() for _ in range(10_000)]
        print(file=process.stdin, flush=True)
        *messages, last = (json.loads(line)["message"] for line in [*lines, *process.stderr])
    counts = [1 if message.isdigit() else int(message.split()[1]) for message in messages]
    assert len(counts) < sum(counts) == 20_000
    assert last == "last"
