# Central settings and health

## Problem

Tags, shadow mode and capacity were start options, so each change restarted every device. Enrolling a site
with another room type changed its listing, but not its peers. Nothing showed which devices had which options.

## How settings reach a site

Only the last option was built.

| Option | Why not |
|---|---|
| The node overrides an upload's tags | The stored upload would differ from the one that its receipt names, and mode and capacity need the device anyway |
| A field of the blend | A blend's bytes must depend only on its closed round |
| A header of the blend's response | It adds work at the busiest moment. A site that returns from offline would also upload once with old tags |
| A route that the site calls when a digest changes | A change to a million sites causes a million more requests to the state process |
| **A field of the open round** | Chosen. The SDK reads it after each blend and before each upload, and that answer already waits for the log's head |

The field adds 25 bytes to that response, or 75 with a room type, hardware, mode and capacity. Clients that do not know it ignore it.

## Storage

The registry already interned each site's room type and hardware. That table now holds all settings, so a site needs no new column, and
enrolled tags are settings by construction. Below feature level 5 an entry has only those two fields, so release 0.3.1 reads it.
Unused entries stay: the site table holds indexes into it from another thread. The table grows only by admins' changes, by one entry for each new
combination. A distinct tag for each of a million sites would make each change scan a million entries.

## Health

The site table of the report has each site's status, mode, error and gain. Health adds one upload tag, with the
release and a CRC-32 of the settings, and 20 bytes to each row. A digest needs no counter that a restore could set back.
The label count is the sum of the upload's sample counts. An exact count would reveal when a single sample was added.

The dashboard reads the table of its own fleet view, which is built when the node is idle. The command loads the newest one.

## Speed

[The manual](../docs/fleet.md#time-of-the-commands) has the times. Unlike a revocation, a batch of settings stores no checkpoint, because a million sites
would need 200. `sites enroll` still does, and took 129 s for a million. For 200,000 sites it took 14.8 s, against 17.5 s with 0.3.1, in one run each.
Health at a million sites was timed without uploads, so it leaves out the first summary of a round.

`rounds replay` explains each sampled site twice, at 7 to 10 ms each. For 4,000 typical uploads:

| Sample | Seconds |
|---|---|
| 400 | 8.2 |
| 400, on 4 threads | 7.1. Rejected: an explanation holds the GIL |
| **100** | 3.5, of which 2.1 are the start, the download and two preparations. With `fedproto` 4.6, and with `fedapa` 6.5 |

The rows with 100 sites also had those threads. An explanation of a whole tile would allow a larger sample.

## Bugs

| Bug | Fix |
|---|---|
| `site backup` copied every record of the state, and so the sample of unlabelled rows, which the manual said it lacked | The backup omits that group of records, which a state may lack anyway. A test searches the file for each row's bytes |
| `site restore` ended in a traceback for invalid records behind a valid checksum | Any failure to import them is a `StateError`. The fuzz target `site-backup` found it |
| `--tag room-type=bus`, spelled like the selector, set a tag without effect. `--unset Capacity` removed nothing | The command refuses another spelling of a setting's name |
| `sites configure --dry-run` listed sites that were not enrolled, and a selector dropped them silently | The command checks the named sites first |
