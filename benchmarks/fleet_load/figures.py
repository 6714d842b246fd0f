"""Latencies and rates from the driver's records. What never arrived has an infinite latency."""

import numpy as np

from benchmarks.fleet_load.processes import Kind


def format_latencies(seconds):
    if not len(seconds):
        return "none"
    p50, p99, maximum = np.percentile(seconds, [50, 99, 100], method="inverted_cdf")
    return f"p50 {p50:.3f} s, p99 {p99:.3f} s, maximum {maximum:.3f} s"


def format_counts(counts):
    return ", ".join(f"{name} {count:,}" for name, count in counts.most_common()) or "none"


def get_close_time(output, round_number):
    return output.select_records(Kind.CLOSE, round_number)["due_time"].min(initial=np.inf)


def get_first_receipts(output, round_number):
    """Return the earliest record of each receipt. A hedged upload can have several."""
    receipts = output.select_records(Kind.RECEIPT, round_number)
    receipts = receipts[np.argsort(receipts["time"])]
    keys = receipts["site_index"].astype(np.int64) << 32 | receipts["sequence"]
    return receipts[np.unique(keys, return_index=True)[1]]


def compute_receipt_latencies(output, round_number, max_due_time=np.inf):
    """Return the seconds from each upload's scheduled time to its receipt."""
    receipts = get_first_receipts(output, round_number)
    receipts = receipts[receipts["due_time"] <= max_due_time]
    due_times = output.select_records(Kind.UPLOAD, round_number)["due_time"]
    missing_count = np.count_nonzero(due_times <= max_due_time) - len(receipts)
    return np.append(receipts["time"] - receipts["due_time"], np.full(missing_count, np.inf))


def compute_blend_times(output, round_number):
    """Return the sites with a receipt in the round, and when each held its blend or a later one."""
    indexes = np.unique(output.select_records(Kind.RECEIPT, round_number)["site_index"])
    times = np.full(output.records["site_index"].max() + 1, np.inf)
    blends = output.select_records(Kind.BLEND)
    blends = blends[blends["round"] >= round_number]
    np.minimum.at(times, blends["site_index"], blends["time"])
    return indexes, times[indexes]


def print_round(output, round_number, site_count, restart_time):
    latencies = compute_receipt_latencies(output, round_number)
    _, times = compute_blend_times(output, round_number)
    close_time = get_close_time(output, round_number)
    print(f"round {round_number}: {site_count - len(times):,} sites missed it")
    print(f"  {len(latencies):,} uploads to receipt: {format_latencies(latencies)}")
    print(f"  close to blend: {format_latencies(times - close_time)}")
    if restart_time:
        print(f"  nodes' start to blend: {format_latencies(times - restart_time)}")
    latencies = compute_receipt_latencies(output, round_number + 1, times.max(initial=0))
    print(f"  {len(latencies):,} uploads during delivery: {format_latencies(latencies)}")
    ticks = output.select_records(Kind.TICK)
    ticks = ticks[(ticks["time"] >= close_time) & (ticks["due_time"] <= times.max(initial=0))]
    print(f"  driver lag meanwhile: {format_latencies(ticks['time'] - ticks['due_time'])}")


def print_upload_rate(output, round_number, window_seconds):
    """Print the receipts that arrived while uploads were being offered."""
    due_times = output.select_records(Kind.UPLOAD, round_number)["due_time"]
    receipts = get_first_receipts(output, round_number)
    receipt_rate = np.count_nonzero(receipts["time"] <= due_times.max()) / window_seconds
    print(
        f"offered {len(due_times) / window_seconds:,.0f} uploads/s: {receipt_rate:,.0f} "
        f"receipts/s, {len(due_times) - len(receipts):,} never acknowledged"
    )
    print(f"  to receipt: {format_latencies(compute_receipt_latencies(output, round_number))}")


def print_traffic(output):
    counters, ticks = output.counters, output.select_records(Kind.TICK)
    for group in ("request", "connection", "handshake", "hedge", "delta", "replay", "failure"):
        print(f"{group}s: {format_counts(+counters[group])}")
    # Each process has the same number of ticks in a second.
    seconds = (ticks["due_time"] - ticks["due_time"].min()).astype(int)
    tick_counts = np.bincount(seconds)
    connection_counts = np.bincount(seconds, ticks["value"]) / tick_counts.max()
    print(
        f"driver: {output.process_count} processes, "
        f"{connection_counts.max() * output.process_count:,.0f} connections at the peak, "
        f"{counters['usage']['cpu_ms'] / 1000:.1f} s of CPU, "
        f"PSS {counters['usage']['memory_kib'] >> 10:,} MiB at the end\n"
        f"  lag: {format_latencies(ticks['time'] - ticks['due_time'])}"
    )
