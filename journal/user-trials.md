# Trials from the docs alone

## Problem

Each feature had tests, but they run from the checkout and were written with knowledge of the code.
Nobody had checked that the installed wheels and the manual are enough for a whole task.

## Method

Both wheels were built with `uv build` and installed in separate environments outside the checkout.
Commands came from the docs; source was read only after a failure. The main cluster had three
aggregators from `cluster init --host`, each run from a copy of its bundle, so the cluster directory
held no node data, as with separate machines. All of it ran on one busy machine, so the trials say
nothing about speed. Site data was Gaussian, with 64 features and 200 labels, unless stated.

| Role | Tasks |
|---|---|
| Operator | Deployment; enrollment from a spreadsheet's CSV; filters and deletion; 19 commands as a viewer; audit; the three rotations under four running agents; HAProxy in both modes with a killed node; node removal and addition; `cluster restart --command`; backup, revocation and restore; an etcd downgrade |
| Operator, from 0.1.0 | Rolling upgrade of its cluster directory under its agent; its commands for settings, rounds, nodes, `certificates renew`, backup, recovery, `simulate`, `check-history` and `evaluate`; its curl walkthrough, Python snippets and minimal site |
| Firmware engineer | `protoblend-site` from a wheel and a git URL, on glibc and musl; 49 variants of a CSV file; tinyproxy with a password; token rotation; capacity and intervals; a stuck sensor; a move; both resets; an ONNX encoder and back; renamed columns; the unit's command line and `systemd-analyze verify`; `Site` |
| Analyst | `evaluate` on a CSV file of the Wi-CaL recordings, on faulty copies of it and on the default fleet; `demo`; `report` as text, JSON and CSV; the visit list; the dashboard in Chromium, as a viewer behind HAProxy |

## What got in the way

| Finding | Cause | Change |
|---|---|---|
| Every command of `protoblend-site` failed to start | A new module was missing from the package's list of files | Listed. The existing package test covers it |
| A restore revived a token that was revoked from a second directory, and called the tokens "current" | At the old addresses the old nodes must be stopped first, which left only `registry.snapshot` | With several admins and only that file, `restore` refuses. An attempt that reaches the running cluster updates the file |
| `Classroom` in the spreadsheet and `classroom` on devices made two cohorts | Filters ignored letter case, but the report did not | A tag that differs only in case keeps the enrolled spelling |
| A node without free descriptors wrote 68 MB of log in 13 s | aiofastnet 1.2.0 raises in its handler for EMFILE, and accepts again at once | The node's `Listener` serves that socket too |
| After 180 s, `cluster up` blamed "the disk is intact" for an etcd downgrade | It quoted the last log line | It gives the reason from `/readyz` |
| Four sites with the same samples, one with a constant feature, went from MAE 0.15 to 0.35 after a blend | The model took a copy of its own means for independent evidence | After later changes of the model, 0.14 before and after |
| `from protoblend import *` failed on a device | `aggregate` was exported without its module | Exported only where it is installed |
| An etcd program that could not start "reports ''"; a missing site column named no option | | Both messages name the cause |
| `import numpy` crashed on musl 1.2.3 | The libraries in NumPy's wheel use `DT_RELR` relocations. 2.4.6 and the newest 2.2 crash, and 2.0.2 works | The package's README says so |

For the descriptor fault, uvloop's own Unix server logged nothing in a small script (0 errors a second
against 146,198), but it spun as well, and a real node then closed every front end's connection. That
was not traced, because `Listener` already pauses on EMFILE.

No registry had a musl Python, so CPython 3.11.2 was built from Debian's sources with `musl-gcc`. At
`-O0` its interpreter loop overflowed musl's 128 kB thread stacks, which looked like a fault of the
agent. With that one file optimized, the agent ran on the default stacks, with up to 1,100 features,
and the checks of columns, garbage, refused tokens and zeroed files passed there too.

## Known faults, checked from outside

| Fault | Variation | Result |
|---|---|---|
| A follower's etcd peer port is blocked | | Unready with the reason; `cluster restart` exits with 1; ready again afterwards |
| NOSPACE alarm, raised through etcd's API | | Cleared within 10 s. No probe saw the node unready |
| `MemoryError` in a round (address space limit) | No free descriptors | All 24 blends within 1.3 s; the node recovers |
| etcd 3.4 on data of 3.5 | A missing program | Files kept; the cluster starts again with 3.5 |
| Missing `commit-log.sqlite` | An empty data directory | Refused; `recover` keeps the rounds |
| Empty kernel cache | On a read-only install | Ready |
| One flipped bit, on one node | On all three | Sites go on; `backup` names the upload; the restore keeps older rounds |
| Revocation after a backup | Rotation, deletion, a removed operator, a new admin token | 401 for each. From a second directory: see above |
| The same samples again | Reordered, as float32, with times | No change of the upload |
| Two buses with disjoint classes | One class each | Every class differs from its holder's |
| Refused token; full or read-only disk; zeroed files of both versions; 200 MiB of garbage | A missing or empty token file; garbage with line ends | 300 of 300 counts |
| Lost model, same labels again | A corrupt `model.npz` | Learned again |
| A peer's values of 1e15, a reload, a healthy blend | 3e38 and 1e-38 | No error; the blend is used afterwards |
| Reordered columns; a restart without `--encoder` | Another letter case and an added column | MAE unchanged |
| `timestamp`, `device_id` | Counters that wrap or repeat, with sorted labels; a 0.1.0 state that had learned them | MAE 0.13 to 0.16 |
| `1,2,9,17,` | A decimal comma | Reported and skipped |
| A feature of 14000, then 15000 | A constant that turns into noise | MAE 0.13 and 0.21 |
| `classroom`, then `bus` | Two quiet rounds | Corrected in one round, and kept. For exclusions, see below |
| One batch against single rows; an early close | | 0 of 300 differ; the new round's receipt |
| Index column, milliseconds, slashes, text, preamble; pandas text in `.npz` | A BOM and CRLF | Same MAE; the suggested conversion works |
| Flash for one streamed label; interleaved labels | | 36 kB; 2.3 times the CPU time (one run) |
| Two devices with one site id | | Both warn, and the report says so |
| `q=0` | Four other headers; a clock in 1970 with aiofastnet installed | Correct |

Not checked: EIO, etcd 3.6 and aiohttp 3.15 (none was available), alerts, a kill during a save,
aarch64, and the units under a running systemd.

## Left

The first two were fixed later: see [space-definitions](space-definitions.md) and
[token-disclosure](token-disclosure.md).

- Sites with the same column names in different orders share a space, and would exchange permuted
  prototypes. The manual requires one order. Sorting by name would instead mismatch new sites with
  those of 0.1.0. This follows from the design, and was not run.
- If the cluster's only admin token is used from two directories, a restore from `registry.snapshot`
  still misses the other directory's later changes. It now tells the operator to repeat them.
- `cluster up` stops the nodes that it started if one of them cannot start, even if the others
  would be a majority.
- A state with an ONNX encoder needs onnxruntime even for `site reset`.
- `sites exclude` does not correct a site without labels if no similar peer remains. Its blend is
  then empty, as on a quiet weekend, so it keeps what it learned: MAE stayed at 10.3 after its two
  mislabelled peers were excluded. With two healthy peers it fell from 10.2 to 0.26. The empty blend's
  `settings_digest` tells the two cases apart, and the site now drops what it learned. The price: a
  correction during a round without any peer leaves it without a count until its peers return.
- On `evaluate --scenario six_sites`, sharing changes the error by +2% ± 22 (one seed).
