"""Times the state machine's work for a large fleet, in one process and without I/O.

python benchmarks/state_machine.py --sites 1000000
"""

import argparse
import contextlib
import gc
import os
import random
import time
import tracemalloc

from protoblend.control.state import commands
from protoblend.control.state.initial_state import create_initial_state
from protoblend.control.state.snapshots import decode_state, iterate_state_chunks
from protoblend.protocol.rounds import RoundSettings
from protoblend.replication.voters import Membership
from protoblend.rounds.index import convert_columns, merge_indexes

# The kind of receipt, the receipts in an entry, and the entries that are applied together.
CASES = [("new", 256, 1), ("unchanged", 256, 1), ("unchanged", 9, 1), ("unchanged", 9, 200)]


@contextlib.contextmanager
def time_step(name, item_count):
    start_time = time.process_time()
    yield
    seconds = time.process_time() - start_time
    print(f"{name:58} {seconds:7.3f} s of CPU, {1e6 * seconds / item_count:6.2f} us a site")


def split_items(items, size):
    return [items[start : start + size] for start in range(0, len(items), size)]


def create_entry(state, kind, site_ids):
    receipts = {"new": [], "unchanged": []}
    receipts[kind] = [
        commands.NewReceipt(site_id, 1, 1, os.urandom(32), "synthetic-load/256", 1 << 62, 1)
        if kind == "new"
        else commands.UnchangedReceipt(site_id, 1, 1, state.round - 1, 1)
        for site_id in site_ids
    ]
    return commands.encode_command(commands.CommitReceipts(round=state.round, epoch=0, **receipts))


def measure_round(state, site_ids, kind, entry_size, group_size):
    batches = split_items(random.sample(site_ids, len(site_ids)), entry_size)
    groups = split_items([create_entry(state, kind, batch) for batch in batches], group_size)
    with time_step(f"apply {kind}, {entry_size} an entry, {group_size} together", len(site_ids)):
        for group in groups:
            state.apply_all(map(commands.decode_command, group))
    if state.open_round.upload_count != len(site_ids):
        raise SystemExit(f"the round has {state.open_round.upload_count} receipts")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=400_000)
    site_count = parser.parse_args().sites
    gc.disable()
    site_ids = [f"site-{index:07d}" for index in range(site_count)]
    state = create_initial_state(RoundSettings(), Membership(voters={}), 0, None)
    with time_step("enroll", site_count):
        for batch in split_items(site_ids, 5000):
            tokens = [commands.TokenRecord(site_id, 1, os.urandom(32)) for site_id in batch]
            state.apply(commands.IssueTokens(key_index=-1, tokens=tokens, cohorts={}))
    for case in CASES:
        measure_round(state, site_ids, *case)
        if case is not CASES[-1]:
            with time_step("close", site_count):
                state.apply(commands.CloseRound(round=state.round, closed_at=1, is_scheduled=False))
            state.unsealed_rounds.clear()
    sample = random.sample(site_ids, site_count)
    with time_step("look up the token, the latest upload and the receipts", site_count):
        for site_id in sample:
            state.sites.get(site_id)
            state.latest_uploads.get_upload(site_id)
            state.open_round.get_site_receipts(site_id)
    with time_step("index the round", site_count):
        merge_indexes([convert_columns(state.open_round.get_effective_columns())])
    with time_step("build the manifest", site_count):
        state.open_round.build_manifest()
    with time_step("copy the state for a checkpoint", site_count):
        chunks = iterate_state_chunks(state)
    with time_step("encode it", site_count):
        checkpoint = b"".join(chunks)
    tracemalloc.start()
    loaded = decode_state(checkpoint)
    size_bytes = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    with time_step("load it", site_count):
        loaded = [loaded, decode_state(checkpoint)]
    print(
        f"{len(checkpoint) // site_count} bytes a site stored, {size_bytes // site_count} in memory"
    )
    if loaded[1].open_round != state.open_round:
        raise SystemExit("the checkpoint has other receipts")


if __name__ == "__main__":
    main()
