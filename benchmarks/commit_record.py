"""Measures the commit record's rules, encoding and files, without sockets or etcd.

    python benchmarks/commit_record.py DIRECTORY

Three aggregators take turns in one thread. So the time is that of all three, with their fsyncs in
sequence.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from protoblend.control.log.record.chain import Chain, Position
from protoblend.control.log.record.entries import classify_entry
from protoblend.control.log.record.files import RecordFiles
from protoblend.control.log.record.rules import CommitRecord, RecordMessage

NAMES = "abc"
BATCH_COUNT = 200
RECEIPT_SIZE_BYTES = 64


def transfer_message(message):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=RecordMessage)


def measure_batches(directory, receipt_count):
    nodes, base = [], Position(0, b"founding")
    for name in NAMES:
        (directory / name).mkdir()
        record = CommitRecord(classify_entry)
        record.replace_chain(Chain(base), durable_index=0)
        record.set_applied(base, NAMES)
        record.disk_id = name
        nodes.append((record, RecordFiles(directory / name)))
    columns = os.urandom(receipt_count * RECEIPT_SIZE_BYTES)
    writer, start_time, start_cpu_time = nodes[0][0], time.perf_counter(), time.process_time()
    for index in range(1, BATCH_COUNT + 1):
        entry = msgspec.msgpack.encode({"type": "uploads/2", "index": index, "columns": columns})
        writer.propose_entries(index - 1, [entry])
        request = writer.create_message(writer.confirmed_index)
        for record, files in nodes:
            common = None if record is writer else record.merge_message(transfer_message(request))
            files.append_frame(record.create_frame())
            record.set_durable(record.chain.get_position(index))
            if common:
                writer.merge_message(transfer_message(record.create_answer(request, common)))
        assert writer.get_visible_index() == index
    seconds, cpu_seconds = time.perf_counter() - start_time, time.process_time() - start_cpu_time
    assert all(RecordFiles(directory / name).load().durable_index == BATCH_COUNT for name in NAMES)
    total_count = BATCH_COUNT * receipt_count
    print(
        f"{receipt_count} receipts a batch: {total_count / seconds:,.0f} receipts/s, "
        f"{1e6 * cpu_seconds / total_count:.2f} microseconds of CPU time each"
    )


if __name__ == "__main__":
    for batch_size in (100, 2000, 10_000):
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as temporary_directory:
            measure_batches(Path(temporary_directory), batch_size)
