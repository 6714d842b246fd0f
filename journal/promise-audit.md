# The promises, and what checks each one

The list still applies. [promise-audit-0.3.md](promise-audit-0.3.md) extends it, and supersedes the results.

## Problem

The node was rebuilt as front ends and a state process, and gained deltas, draining, hashed tokens,
feature levels and algorithm version 2. The evidence in [separate-machines.md](separate-machines.md)
is about the earlier node, and a checker only sees what its clients send. So the promises were
listed again from the design, the README and the docs, and each was matched with a check that can
fail.

## The list

"Machines" is the run on separate machines below. "Matrix" is `pytest tests/faults -m ""`. Other
test files are in `tests/cluster/` unless a directory is given; for those, this audit only matched
the promise with its test.

| Promise | Stated in | Checked by |
|---|---|---|
| P1: an acknowledged upload survives the loss of a minority with its disks, and a power loss of all nodes | README, guarantees | Machines, matrix: every key is looked up at the end, and compared with the manifest |
| A resend gets the same receipt, also after the close; other content gets `sequence_conflict`; the highest sequence counts | api | Machines, matrix: plain clients race both on two nodes |
| `round_closed`, `sequence_conflict`, `round_not_open` and `receipt_not_found` never prove false | guarantees, api | Machines, matrix |
| A delta gives the receipt of the whole body, or a refusal after which the whole body succeeds | site-protocol | Machines; `faults/test_recorded_agents.py` |
| P2: bit-identical blends on every node and machine, also with cells, unlabelled means and sites without labels | README, guarantees | Machines: the checker recomputes each received blend on another machine |
| P3: versions never go backward, even without `after`; each blend is of one whole closed round | README, guarantees | Machines, matrix |
| P4: blends within 60 s while a majority is reachable | README, guarantees | Machines, matrix |
| Without a majority: 503 with `Retry-After`, no receipt, and recovery without an operator | guarantees | Matrix |
| A front end, the state process or etcd may die or hang alone | guarantees, architecture | Machines, matrix |
| An empty, old or damaged disk catches up before it votes | guarantees | Matrix; machines for an empty disk |
| Full and stalled disks, wrong clocks, and each state of `/readyz` | guarantees | Matrix only |
| A lost record costs only its own round | guarantees | `test_damage.py` |
| Overload costs time, and no right answer | guarantees, api | Machines |
| After a revocation returns, no node commits an upload or serves a blend with that token; a new token works on every node at once | security | Machines; `faults/test_recorded_agents.py` |
| The agent counts while the cluster is unreachable, and resumes after a kill or a new token | site-agent, devices | Machines; `faults/test_devices.py` |
| The agent loses no saved label to a kill, a full disk or a damaged file | devices | `faults/test_devices.py` |
| A restart, an upgrade and a rotation of secrets fail no round | upgrades, security | Matrix |
| Stored files and clients of the release keep working | CHANGELOG | `tests/compatibility/` |
| A restore keeps closed rounds, raises versions, and revives no token | backup | `test_operations_backup.py` |
| Nodes can be added, removed and replaced; a removed one is refused | nodes | `test_operations_nodes.py`, `faults/test_credentials.py` |
| Each token opens only its routes; a deleted or excluded site is nobody's peer | api, sites | `test_roles.py`, `test_site_isolation.py`, `test_credentials.py` |
| Limits of size, rate and time | api | `test_http_limits.py` |
| Any node serves any site behind a load balancer | load-balancers | `test_load_balancer.py` |
| No blend returns one site's prototypes, and no upload isolates a sample | security | `tests/unit/aggregation/peer/test_privacy.py`, `tests/unit/site/model/` |

## Gaps in the checker's evidence

The rules were sufficient. The traffic was not.

| Gap | Why | Now |
|---|---|---|
| No checked history had a delta | Only `Site` sends them, and simulated sites use the bare client. Every real agent takes that path | With `--uploads mixed`, plain clients send deltas. A node that expands one against wrong bytes fails the checker |
| No fault test had an unlabelled mean or a site without labels | Synthetic uploads date from version 1 | `mixed` has both. A node that ignores the means fails the checker |
| No request of a real agent was recorded | `test_devices.py` asserts only final states | `recorded_agent.py` logs each request before it is sent, and `agent_fleet.py` turns the logs into a history |
| No token was withdrawn during a fault | The checker treats every 401 as a violation | `agent_fleet.py` revokes and reissues tokens, and tries both on every node |

The existing cases keep their workload, so `mixed` runs only in new ones.

## Reading the write, read and close paths

| Suspicion | Result |
|---|---|
| A node authenticates from its applied state, and a revocation only waits 0.2 s for the others | **A violation.** A node that was paused across `sites revoke` answered 201 on resuming, and the upload entered the round |
| Duplicates and `round_closed` are answered without a log read | Safe: both rest on facts that never change. Only their `open_round` and highest sequence can lag |
| A front end decides from an old status to skip the probe | Safe: the state process decides again, and an empty payload is sent only for a closed round |
| Overlapping log reads release a barrier early | Safe: each releases only the barriers that existed when it began |
| A checkpoint is encoded in steps while the state changes | Safe: sizes and small fields are captured before the first step, and rows are only appended |
| Uploads that are collected during the round keep a replaced one | Safe: a site's last effective row is always processed, and a late read is matched by digest |
| A delta is expanded against another base than the client's | Safe: zlib checks the dictionary, and the client checks the receipt's digest |

| Fix for the revocation | Verdict |
|---|---|
| Read the log before each upload | One more round trip for every upload |
| A lease: trust the applied state for 1 s after a read, and let a revocation wait that long | Depends on clocks, slows every revocation, and adds reads on slow links |
| Put each upload's token generation in the commit, and let the state machine refuse it | Chosen. It is exact, and costs one integer and one lookup for each upload |

## A watchdog that deepened overload

17,000 `mixed` sites ran against three local nodes on a machine whose load average was 55. Front
ends run at niceness 8, so they got little CPU time, and the run collapsed into timeouts and
handshakes: a round held 2,500 to 4,800 sites. P1 to P3 held. The drivers were starved too (loop lag
up to 10 s), so the run says nothing about capacity. But the nodes killed six front ends for missing
their statuses for 4 s, and each kill turned thousands of connections into new handshakes. A front
end that is runnable now gets 60 s. A paused or blocked one still gets 4 s. The gain of this change
by itself was not measured.

## Changes to existing tests

Every test file that differs from `7f70cfb` was read for looser limits, timing, workloads, seeds and
assertions. No fault test is looser.

| Change | Verdict |
|---|---|
| The reference server keeps its lost upload lost | As strict. A resend used to store the upload, which removed the defect, so the test of the checker could fail by chance. The defect is still one upload |
| `pause-node` also pauses the front ends | The same fault as before. `pause-state` is new |
| Test clusters have one front end a node | One process for sites, as before. The agents' cases have two, and the run on separate machines up to eight |
| A slow, lossy link is in the quick subset; the log contract test has 650 entries, not 260 | Stricter |
| The label-free site of `test_site_sdk.py` counts rows with noise of 0.01 | The same expected counts. Its former rows, with every feature equal, now count as those of a dead sensor |
| Site model: the tolerance for a sensor of pure noise rose from 0.04 to 0.15, and that for feature units from 0.005 to 0.02; the test of an exact fallback became one of a bounded error | Looser. They are accuracy tests of the redesigned model, and were not restored in this audit |

## On separate machines

Four clusters ran at once on 15 virtual machines, and got the same faults at the same instants.
docs/guarantees.md has the method and the second run. The first run, on `bd45a50`:

| Cluster | Requests | Blends checked | P1 to P3 | P4 | Last blend after the restart |
|---|---|---|---|---|---|
| 12,000 plain sites, 3 nodes of 4 cores | 849,000 | 77,000 | Held | Held | 33.7 s (median 20.3) |
| 24,000 `mixed` sites, 3 nodes of 8 cores and a worker | 2,427,000 | 351,000 | Held | Held | 58.2 s (median 27) |
| 1,000 `mixed` sites, 5 nodes of 2 cores | 522,000 | 118,000 | Held | Held | 22.8 s |
| 8,000 full sites in bursts, 3 nodes of 1 core | 761,000 | 38,000 | Held | **1,332 late blends, 9,838 late receipts** | 138 s |

- **The target of 20 s after a power loss is missed.** One node of the 12,000 listened 4.5 s after
  the restart, had read the log at 7 s, and had computed its blends at 16 s, of which 6.6 s went to
  loading the uploads. The other 15 s were mostly timeouts and new connections. The clients prefer
  P-384, whose handshake costs a node several times that of X25519. Nothing was changed for this.
- **24,000 sites kept P4 by less than 2 s,** and the round after the outage held only 17 of them.
- **Overload by handshakes does not end by itself.** The one-core nodes collapsed in the first round,
  before any fault: a timeout closes its connection, and the retry needs a handshake. Only 11 requests
  got `overloaded`, against 313,000 timeouts, because a node can refuse a request only after its
  handshake. No node crashed, and no front end was killed but the paused ones. The second run used
  2,500 sites on these nodes, to see an overload that they can leave. That is another case, and
  does not replace this result.
- **A wrong guess in the new check.** It reported 20 version regressions of agents. Each was a pair of
  overlapping requests, one for each of two rounds, whose answers arrived in reverse order. The record
  had taken every answer for one that the agent used. It now logs the blends that reach the model.

The second run, on `d73a0cd`, had the same server code and faults. Half of the 12,000 sites had their
blend 19 s after the restart, and all after 28.5 s. The 24,000 again needed 58 s. One agent got a
blend 59.5 s after its close, around the second partition and the emptied disk; the cause was not
found. The one-core nodes were overloaded by 2,500 sites too: no round held them all, five receipts
were late, and no request got `overloaded`. The agents' corrected record had no violation.

## The matrix

| Commit | Where | Result |
|---|---|---|
| `9677651` | One machine, load average up to 126 | 316 of 319. One node got a SIGTERM from another program. Two cases need the git history, which that copy lacked; they passed later |
| `bd45a50` | Virtual machines | Abandoned. Their ephemeral ports start at 16,384, inside the range that local clusters use, and nodes could not bind |
| `677f31e` | The same, with Linux's default port range | All 357 cases ran, 222 of them twice: 576 of 579 runs passed. The load average was 25 to 55 on 8 cores |

| Failure | Cause |
|---|---|
| `test_stale_read_is_caught` | The first two rounds held one site. The checker did fail the defective node, with 15 false refusals, but almost no site had a blend that could be stale, and the test requires that rule. Unchanged |
| `test_links_are_slow_and_lossy[5-0.1-0.05]`, one of two runs | It did not finish. Requests took up to 1.8 s at the median, so most uploads missed their 2 s round. The case has little margin. Unchanged |
| `test_an_upgrade_loses_nothing_and_fails_no_round[stop_nodes]`, one of two runs | The history had no violation. The test required a checked blend in every round, also in the one after the last, which five late uploads had entered and nobody waits for. It now requires one in every round of the run |
