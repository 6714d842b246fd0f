"""Counting errors from raw CSI, with the site model and the default strategy.

    python -m benchmarks.csi.accuracy DIRECTORY

`benchmarks.csi.recordings` lists the clones that DIRECTORY must hold. A figure is strict if no
recording that it scores has given a label to the scored site or to its peers.
"""

import io
import itertools
import multiprocessing
import sys
from pathlib import Path

import numpy as np

from benchmarks.csi.recordings import extract_rows, list_recordings, stack_features
from protoblend import read_packets
from protoblend.evaluation.runner import run_evaluation
from protoblend.evaluation.sources import MemoryFleet, SiteData, SiteInfo
from protoblend.simulation.csi.room import Period, Room
from protoblend.simulation.csi.writers import generate_capture
from protoblend.site.csi.reader import FORMAT_NAMES
from protoblend.site.csi.stillness import PRESENCE_THRESHOLD

TUNING_ROOMS, HELD_OUT_ROOMS = ("bedroom", "hobby_room"), ("living_room", "vacation_home")
SEED_COUNT, PROCESS_COUNT = 12, 3


def scale_packet(packet, factors):
    return packet._replace(amplitudes=packet.amplitudes * np.float32(factors))


def add_foreign_packets(packets, rng):
    for packet in packets:
        yield packet
        if rng.random() < 0.43:
            factors = rng.random(packet.amplitudes.shape)
            yield scale_packet(packet, factors)._replace(transmitter="foreign")


def limit_rate(packets, rate):
    """Keep the first packet of each interval."""
    return [next(group) for _, group in itertools.groupby(packets, lambda x: int(x.time * rate))]


CHANGES = {
    "unchanged": lambda packets, rng: packets,
    "gain steps of 6 dB": lambda packets, rng: [
        scale_packet(x, 2.0 ** rng.integers(-1, 2)) for x in packets
    ],
    "half the subcarriers unused": lambda packets, rng: [
        scale_packet(x, np.arange(x.amplitudes.shape[1]) % 2) for x in packets
    ],
    "50% loss": lambda packets, rng: [x for x in packets if rng.random() < 0.5],
    "30% foreign packets": add_foreign_packets,
    **{
        f"{rate} packets a second": lambda packets, rng, rate=rate: limit_rate(packets, rate)
        for rate in (50, 25, 20, 15)
    },
}


def process_recording(recording):
    packets, names = (
        recording.load_packets(),
        CHANGES if recording.room == "wicount" else ["unchanged"],
    )
    return {name: extract_rows(CHANGES[name](packets, np.random.default_rng(0))) for name in names}


def simulate_day(arguments):
    """Return `(count, features)` for each count of a simulated room."""
    name, day = arguments
    room, parts = Room(FORMAT_NAMES.index(name), day), []
    periods = [Period(40, count) for count in range(9)]
    capture = io.BytesIO(b"".join(generate_capture(name, room, periods)))
    packets = list(read_packets(capture, name))
    for count, group in itertools.groupby(packets, lambda x: (x.time - packets[0].time) // 40):
        parts.append((int(count), stack_features(extract_rows(group))))
    return parts[:9]


def join_parts(parts):
    labels = [np.full(len(features), count) for count, features in parts]
    return np.concatenate([features for _, features in parts]), np.concatenate(labels)


def count_rows(train, test, peers, rng):
    """Return the test labels, and the counts alone and with `peers`."""
    result = evaluate_rows(train, test, peers, rng)
    return result.labels, result.predictions["none"], result.predictions["peer"]


def evaluate_rows(train, test, peers, rng):
    """Return the evaluation of the test rows, which are given in order as at an agent.

    Each argument is a list of `(count, features)`. The test parts are shuffled.
    """
    sites = []
    for index, parts in enumerate([train, *peers]):
        features, labels = join_parts(parts or [(0, test[0][1][:0])])
        scored = [test[i] for i in rng.permutation(len(test))] if not index else [(0, features[:0])]
        rows, expected = join_parts(scored)
        info, tags = SiteInfo(f"site-{index}", len(labels), "room"), {"room_type": "room"}
        sites.append(
            SiteData(info, tags, features, labels, None, rows, expected, np.arange(len(rows)))
        )
    return run_evaluation(MemoryFleet(sites), ["none", "peer"], process_count=1)


def compute_errors(train, test, peers, rng):
    labels, *predictions = count_rows(train, test, peers, rng)
    return [np.abs(counts - labels).mean() for counts in predictions]


def draw_labels(parts, label_count, rng):
    """Spread single labelled rows evenly over the counts."""
    counts = rng.permutation(sorted({count for count, _ in parts}))
    features, labels = join_parts(parts)
    chosen = sorted(itertools.islice(itertools.cycle(counts), label_count))
    return [(x, features[[rng.choice(np.flatnonzero(labels == x))]]) for x in chosen]


def split_wicount(parts, rng):
    """Return the indices and rows that may be labelled, and those that are scored.

    Counts 0 and 3 have one recording each, which is split in time with a gap of one window.
    """
    train, test = [], []
    for count in range(4):
        indices = rng.permutation([i for i, part in enumerate(parts) if part[0] == count])
        if len(indices) == 1:
            train.append((indices[0], slice(11)))
            test.append((indices[0], slice(15, None)))
        else:
            train += [(index, slice(None)) for index in indices[:3]]
            test += [(index, slice(None)) for index in indices[3:]]
    return train, test


def select_rows(parts, selection):
    return [(parts[index][0], parts[index][1][rows]) for index, rows in selection]


def report_presence(rooms):
    print("Presence without labels, with peers in the other rooms (strict). Share of wrong rows:")
    shares = []
    for room, parts in rooms.items():
        peers = [other for name, other in rooms.items() if name != room]
        runs = [count_rows([], parts, peers, np.random.default_rng(seed)) for seed in range(3)]
        labels, _, counts = np.concatenate(runs, axis=1)
        shares.append(np.mean((counts > 0) != (labels > 0)))
        empty, moving = np.mean(counts[labels == 0] > 0), np.mean(counts[labels > 0] == 0)
        print(f"  {room:14} {shares[-1]:.1%}: empty rows {empty:.1%}, others {moving:.1%}")
    print(f"  mean of the rooms {np.mean(shares):.1%}")


def report_wicount(variants, peers):
    print("WiCount, MAE alone and with peers in other rooms. Strict only for counts 1 and 2:")
    parts = variants["unchanged"]
    cases = [("unchanged", 0), ("unchanged", 30), *((name, 10) for name in variants)]
    for name, label_count in cases:
        if sum(len(x) for _, x in variants[name]) < 0.9 * sum(len(x) for _, x in parts):
            print(f"  {name}: {sum(len(x) for _, x in variants[name])} rows have a count")
            continue
        errors = []
        for rng in map(np.random.default_rng, range(SEED_COUNT)):
            train, test = split_wicount(parts, rng)
            labelled = draw_labels(select_rows(parts, train), label_count, rng)
            result = evaluate_rows(labelled, select_rows(variants[name], test), peers, rng)
            labels, predictions = result.labels, [result.predictions[x] for x in ("none", "peer")]
            differences, is_strict = np.abs(predictions - labels), np.isin(labels, (1, 2))
            coverage = result.select_covered_rows("peer")[is_strict].mean()
            errors.append(
                [*differences.mean(axis=1), *differences[:, is_strict].mean(axis=1), coverage]
            )
        template = "{:.2f}, {:.2f}; strict rows {:.2f}, {:.2f}, in the interval with peers {:.0%}"
        text = template.format(*np.mean(errors, axis=0))
        print(f"  {label_count:2} labels, {name}: {text}")


def report_simulation(days):
    print("Simulated rooms of 0 to 8 people, on another day. MAE alone and with peers:")
    for label_count in 0, 10:
        errors = []
        for name, seed in itertools.product(FORMAT_NAMES, range(3)):
            rng, peers = (
                np.random.default_rng(seed),
                [days[x, 0] for x in FORMAT_NAMES if x != name],
            )
            train = draw_labels(days[name, 0], label_count, rng)
            errors.append(compute_errors(train, days[name, 1], peers, rng))
        print("  {:2} labels: {:.2f}, {:.2f}".format(label_count, *np.mean(errors, axis=0)))


def report_stillness(recordings, results):
    print("Still against empty. Each recording has the same weight:")
    for rooms in TUNING_ROOMS, HELD_OUT_ROOMS, *zip(HELD_OUT_ROOMS):
        still, empty = [], []
        for recording, result in zip(recordings, results, strict=True):
            if recording.room in rooms and (recording.is_still or not recording.count):
                scores = [row.still_score for row in result["unchanged"] if row.still_score]
                (still if recording.is_still else empty).append(np.array(scores))
        auc = np.mean([np.mean(x[:, None] > y) for x in still for y in empty])
        shares = [np.mean([np.mean(x >= PRESENCE_THRESHOLD) for x in y]) for y in (still, empty)]
        print(
            f"  {' and '.join(rooms)}: AUC {auc:.2f}; maybe_still in {shares[0]:.0%} of "
            f"{len(still)} still and {shares[1]:.0%} of {len(empty)} empty recordings' rows"
        )


def main():
    recordings = list(list_recordings(Path(sys.argv[1])))
    keys = list(itertools.product(FORMAT_NAMES, range(2)))
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        results = pool.map(process_recording, recordings, 1)
        days = dict(zip(keys, pool.map(simulate_day, keys, 1), strict=True))
    rooms, variants = {}, {}
    for recording, result in zip(recordings, results, strict=True):
        parts = {name: (recording.count, stack_features(rows)) for name, rows in result.items()}
        if not recording.is_still and len(parts["unchanged"][1]):
            rooms.setdefault(recording.room, []).append(parts["unchanged"])
        for name, part in parts.items() if recording.room == "wicount" else ():
            variants.setdefault(name, []).append(part)
    report_stillness(recordings, results)
    report_presence(rooms)
    report_wicount(variants, [parts for name, parts in rooms.items() if name != "wicount"])
    report_simulation(days)


if __name__ == "__main__":
    main()
