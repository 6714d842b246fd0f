# Parsing raw CSI

**Problem.** Sites count from their own channel measurements, but the agent read only rows of features.
A pcap was "not UTF-8", and an ESP32's CSV gave counts from its radio metadata with exit status 0.

## Libraries or own parsers

An earlier prototype found that csiread has no wheels for ARM and returns values from a cut packet, that
CSIKit needs 476 MB, and that nexcsi needs NumPy 1. CSIKit 2.5 also raises an error on one of its own
ESP32 samples, which has a cut line. So the five parsers are our own, and csiread and CSIKit are oracles
(`benchmarks/csi/oracles.py`). On 27 files the packet counts are equal, and amplitudes differ by at most
1.3e-7 of the peak. For Nexmon's packed floats it is 1.4e-3, because csiread truncates them to 11 bits.

The simulator's writers share the parsers' `struct` layouts. The unit tests would therefore miss a layout
that is wrong in both; the oracles catch that.

## Cut packets

No format has a checksum. A binary record that has lost its end still has a valid header, and its length
field then claims the start of the next record as CSI. The rule is that a record counts only if a valid
header, or the end of the input, follows it directly. That delays a live packet until the next one.

An Intel log alternates CSI with shorter frame records, so a cut of exactly one frame's size still ends at
a header. The reader remembers 16 record sizes, and refuses a record within which one of them ends.

We deleted or inserted 1 to 399 bytes at random offsets, 1,500 times in each of eight real captures. Two
cases showed a bug: the header of an Intel frame record is so short that CSI values resembled one. Such a
header now counts only if its own record ends at a header too. Nine of the 12,000 cases still give a packet
that the original lacks. In six, the gap is exactly as long as whole Intel records, and in three, an ESP32
line has lost one or two characters of a value. Such a packet is well formed, so the features' outlier rule
is the only defence left.

Intel records do have a counter, which had no gap in the 7,095 packets of seven real logs. Skipping the
record before a gap would catch those six. We rejected that, because it would skip every packet of a log
that keeps each second record, and gains little. In an empty room, the mean of `motion_320ms` changed thus
(two people give 0.38):

| Damage | None | 1% of the packets | More |
|---|---|---|---|
| A gap of one record, simulated Intel log | 0.0745 | 0.0748 | 0.10 at 10%, and up to 0.18 in a row |
| A lost character, real ESP32 log | 0.0839 | 0.0841 | 0.084 at 5%, and 0.092 at 20% |

## Captures as people save them

- One lost digit in the first packet's time moved all rows of `--start-time` by 61 s, with exit status 0.
  Real serial logs start with stale lines. A stale packet looks like a real one before a pause, so a jump
  within the first window is now refused.
- A pcap file appended to one with other time units or another link type was dropped whole, and counted as
  one cut packet. It is now refused.
- An agent that led its session took the serial port as its controlling terminal, and died of SIGHUP when
  the port was disconnected. With the documented `stty` settings, the port also echoed every byte.
- `inspect --seconds` never ended on a silent sensor, and a live agent never said why it skipped packets.
- Two receivers in empty rooms that sent to one UDP port gave a `motion_320ms` of 0.21, where one person
  gives 0.26. The source address is now part of a datagram's layout.
- UTF-16 logs, three kinds of compression and other ESP32 firmware had errors that did not name the cause.

## Time

Four formats have a 32-bit counter of microseconds. A step across its end is a wrap if it is shorter than
60 s, and otherwise a restart. A signed difference, as in the prototype, would turn a restart after 36
minutes of uptime into a step forward. A jump counts only once the next packet confirms it.

A live row is dated by its arrival, if that is within 1 s of what the sensor's clock predicts from the
previous row. One offset for the whole run would drift, and would date a backlog wrongly.
