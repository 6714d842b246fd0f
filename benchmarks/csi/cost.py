"""CPU time for each packet, with parsing, and the memory through a day of packets.

python -m benchmarks.csi.cost
"""

import io
import resource
import time

from protoblend import CsiExtractor, read_packets
from protoblend.simulation.csi.room import Period, Room
from protoblend.simulation.csi.writers import DEVICES, generate_capture


def measure_microseconds(name, rate):
    parts = list(generate_capture(name, Room(packets_per_second=rate), [Period(200, 2)]))
    capture, results = b"".join(parts), []
    for _ in range(3):
        start = time.process_time()
        packets = read_packets(io.BytesIO(capture), DEVICES[name].format)
        rows = list(CsiExtractor().extract_rows(packets))
        results.append((time.process_time() - start) / len(parts) * 1e6)
        assert all(row.features is not None for row in rows)
    return f"{min(results):.0f} to {max(results):.0f}"


def report_memory():
    """Repeat a minute of packets, each time with a new foreign transmitter."""
    capture = b"".join(generate_capture("esp32", Room(), [Period(60, 2)]))
    packets, extractor = list(read_packets(io.BytesIO(capture), "esp32")), CsiExtractor()
    for minute in range(1, 1441):
        extractor.add_packet(
            packets[0]._replace(time=packets[0].time + 60 * minute, transmitter=str(minute))
        )
        for packet in packets:
            extractor.add_packet(packet._replace(time=packet.time + 60 * minute))
        if minute in (60, 720, 1440):
            peak_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
            print(f"peak memory after {minute // 60} h: {peak_kib / 1024:.1f} MiB")


def main():
    report_memory()
    for name in "esp32", "nexmon", "nexmon-4366c0", "intel5300", "atheros", "feitcsi":
        figures = [f"{measure_microseconds(name, rate)} at {rate}/s" for rate in (100, 50, 25)]
        print(f"{name}, microseconds for each packet: {', '.join(figures)}")


if __name__ == "__main__":
    main()
