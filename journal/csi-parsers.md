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

## Time

Four formats have a 32-bit counter of microseconds. A step across its end is a wrap if it is shorter than
60 s, and otherwise a restart. A signed difference, as in the prototype, would turn a restart after 36
minutes of uptime into a step forward. A jump counts only once the next packet confirms it.

A live row is dated by its arrival, if that is within 1 s of what the sensor's clock predicts from the
previous row. One offset for the whole run would drift, and would date a backlog wrongly.
