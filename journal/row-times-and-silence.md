# Uncertain times of rows, and silent sensors

## Problem

Labels are matched by time, and the agent recorded whatever number it had: an uptime, a local time as UTC, or
the moment at which a sensor's buffer was flushed. A sensor that stopped writing kept its last status, `ok`.

## Times

Each time now has a kind: absolute, without an offset, only a date, or relative. Only the first two are recorded,
and the second needs a declared zone before a label matches it. Version 0.3.1 asked for that zone only if the labels or
the device had another offset than UTC, which misses a container in UTC beside a sensor in local time.

For rows without a time, the question is how old a row can be when it arrives.

| Option | Result |
|---|---|
| Spread a burst's rows evenly since the previous burst | Guesses that the sensor's rate is constant |
| Count the rows of the agent's batch | Depends on how fast the agent is, and a slow save looks like a burst |
| **Note whether each read had to wait** | Chosen. A single line after a wait is new. Several are as old as the previous read at most, which is accepted up to 2 s |

A sensor that writes a log line together with each row, less often than every 2 s, is taken for a buffered one. It
is told to print a time.

## Silence

A thread reports `no_data`, so that it also works while the agent waits for a header. It uses the monotonic clock,
because a device that sets its clock after booting is not silent.

The timeout is declared, with a default of 15 minutes or three periods. Learning it from the gaps between rows was
rejected: it reports a slow sensor once after every start, and a sensor that fails slowly raises its own limit.

At first, a sensor that was dead from the start gave no upload, since the site was opened after the header. Now the saved
site is opened at the timeout, and closed again when a header arrives, which may change its features. A device without a
saved encoder has no space to upload to.
