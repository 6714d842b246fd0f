# A load driver for large fleets

## The problem

`protoblend simulate` runs each site in Python, and needed 33 machines for a million sites. Work on
the data path needs a large fleet on one machine: three nodes of 4 cores, and 20 cores for the sites.

## Options

| Option | Outcome |
|---|---|
| C++20 with epoll and the system's OpenSSL | Chosen. It needs no package, and compiles in 5 s at the start of each run |
| Rust with rustls | Not built: no crate registry was reachable. Its handshakes would probably be cheaper |
| Writing a whole history for `check_histories` | Not built: the checker needs every exchange as a Python object. The runner calls its round rules on fixed-size records instead |
| Verifying each distinct certificate only once | Built and dropped: the driver's CPU time fell from 12.9 s to 12.4 s for 7,000 handshakes, in one run each. A profile shows 58% in libcrypto and 21% in libc, mostly locks and allocation |

`benchmarks/upload_driver.py` stays, because `ingest.py` and `large_fleet.py` use it, and only it sends deltas.

## The design

`python -m benchmarks.fleet_load` starts the nodes of any installation (`--node-python`), enrolls the
sites, and runs single-threaded driver processes. Each has at most 4,992 sites with up to 4
connections each, and its own loopback source address, so no descriptor or port limit is changed.
The nodes get enough front ends for all connections after the loss of one node.

**Traffic.** Twenty cohorts have Zipf sizes. An upload is one of 16,384 `fleet` templates, of which
half have no labels, plus an offset for the site and noise for the revision. Python repeats those two
additions, so no upload is stored. An upload is new with a probability of 3%, except a site's first.
1% of the sites upload 16 times a round. 2% of receipts are followed by a duplicate. After a blend, 2% of
the sites each send a duplicate to the closed round, an upload that it must refuse, and a blend request
without `after`.

**The client** was at first a summary of the rules in [the API](../docs/api.md#writing-a-client), as version 0.3.1 stated them.
[It now repeats the SDK](#the-driver-was-easier-than-real-sites). Its only key share is X25519, and the nodes keep their host's TLS settings.
It verifies each distinct certificate once, but not its cutoff and revocation names. It sends no gzip, JSON or TCP keepalive probes, and never reports a
`deviations_key`. Until 59e9e38a it kept hedging after a timeout, against rule 12.

**Open loop.** Each upload has a scheduled time, and starts then whatever is still in flight. Its
latency includes the request for the open round, handshakes, refusals and timeouts. A blend's latency
counts from the scheduled close. What never arrives counts as infinite. A timer in each process
records the loop's lag 20 times a second.

**Checks.** The driver checks each receipt's site, round, sequence and digest, each replay's answer,
and each blend's site and version. The runner compares all receipts and refusals with the manifest,
and every blend's input digest with the acknowledged uploads. It recomputes every blend below 40,000
sites, and 2,000 a round above. Twenty SDK sites run beside the driver, under the whole history checker.

## The checks can fail

`python -m benchmarks.fleet_load.prove_checks` puts a proxy between the driver and the nodes, which
gives 11 sites one defect each. Each was reported for its site, no other site was, and 2 s of refusals
appeared in a latency. The suite does not run it, because `scripts/environment.sh` installs no compiler.

The first version of that proof was void for blends. Its lost upload changed the input digest, so
every blend of the round was wrong, and the altered blend would have been reported anyway. Defects of
uploads now occur only in the first round, and those of blends count only in the second.

## A wrong first version

With a node paused, the receipt p99 of 20,000 sites was 5.6 s, and 1,412 attempts found all four of a site's
connections busy. A site avoided a node only after a 30 s timeout, and kept choosing its idle connection
to the paused one. It now also avoids a node that has lost a hedged race, until that node responds.
The next run had 2.3 s and 32 such attempts. Both shared a busy machine.

## Version 0.3.1 under this driver

Each figure is **one run** of a183d6f6 on an otherwise idle 32-core AMD EPYC virtual machine: three
nodes of 4 cores, 20 cores for the driver, X25519, and a limit of 20,000 descriptors. No run had a violation.

```sh
python -m benchmarks.fleet_load --node-python OLD/.venv/bin/python --cores-per-node 4 ARGUMENTS
```

| | `--sites 400000 --rounds 1` | `--sites 100000 --interval 150 --rounds 1 --fault pause` |
|---|---|---|
| Close to blend: p50, p99, maximum | 19.6 s, 33.4 s, 34.0 s | 9.8 s, 15.0 s, 15.5 s |
| The same for the 20 SDK sites, p99 | 40.7 s | 12.8 s |
| Receipt p99; sites that missed the round | 0.59 s; 0 | 0.23 s; 0 |
| Nodes' CPU for each site and round | 13.8 ms | 12.5 ms |
| Of that: front ends, state processes, etcd | 8.0, 4.2, 1.5 ms | 5.5, 4.8, 2.2 ms |
| A node's front ends; its peak memory | 24; 9.2 GiB | 6; 2.9 GiB |
| Connections at the peak; handshakes | 815,418; 949,946 | 216,111; 249,806 |
| The driver's processes, CPU time and memory | 81, 2,672 s, 22.7 GiB | 21, 522 s, 6.0 GiB |
| The driver's lag: p99, maximum | 3 ms, 62 ms | 3 ms, 12 ms |

These are first rounds: every site's first upload is new, and the CPU time includes 2.4 handshakes for each
site. A site of the larger fleet also sent 11 GET requests, most of them the polls that rule 7 repeats
every 40 s. `--connections-per-site 1` and `--poll-seconds 900` model a lighter client.

| `--sites 20000 --interval 30` with | Receipts a second | Receipt p50 | Never acknowledged | Responses `overloaded` |
|---|---|---|---|---|
| `--mode new --rate 8000` | 5,517 | 1.26 s | 2,807 of 96,000 | 146,265 |
| `--mode unchanged --rate 5000` | 3,193 | 1.49 s | 5,224 of 60,000 | 122,397 |

Both rates overload the nodes, which then also pay for each retry, so a lower offered rate may give
more receipts. Over 1% of the uploads were still refused when the round closed, so the p99 is infinite.
The driver's lag stayed below 30 ms.

## A driver that a restart does not saturate

With OpenSSL 3.0, a restart of 400,000 sites saturated the driver's 20 cores, and its lag reached 10 s. Three changes were measured only together, in one run:
the lag's p50 was 2 ms, its p99 2.7 s and its maximum 5.1 s, while the nodes were 95% busy.

- TLS starts only once TCP has connected, so a refused attempt costs no key share.
- The driver also compiles against BoringSSL, such as Debian's `android-libboringssl-dev`, with its paths in `CXXFLAGS`. That halved the driver's memory too, from 15.5 to 7.5 GiB.
- It stops hedging after a timeout.

Before a handshake, BoringSSL reports a failed verification, so the first version took a shed connection for an invalid certificate, and ignored rule 10.

## Separate machines

`--node`, `--site-range` and `--report` run the three parts of a test apart. They coordinate through a start time and the cluster's own rounds, and the report
merges the records and applies every check. A machine has one source address, so its sites times their connections to one node must stay within its
ephemeral ports. With 16,384 ports, 48 machines ran a million sites.

## The last close was too easy

A run ended with a close that no uploads followed, although a real fleet starts its next round at once. [That doubled the p99](time-table.md).
`--overlap-seconds` continues the uploads.

## The driver was easier than real sites

An independent test found that requests for space definitions alone made a fleet of 150,000 miss its round, and the driver had never sent one.
A comparison with `protoblend.site` showed more differences:

| Real agents | The driver until then |
|---|---|
| Start with a blend, the open round, the blend again and a definition, and some with a join | Only the open round |
| Read the open round within 1 s of the blend, and upload in the first half of the round | Uploaded evenly over the round |
| Send an unchanged upload as a delta | Sent the whole body |
| Open a second connection for a request beside a poll | Used the idle standby |
| Try all three nodes every 1.5 s while their ports are closed | Tried one every 7.5 s |
| Hedge a poll while it connects | Waited for its timeout |

A summary of the rules would drift again, so `driver/` now repeats the SDK's ranking, retry plan, dispatcher, poll and connection opener, in C++ coroutines with the same names.
`--client` selects the rules of 0.4.0 or [of 0.4.1](site-pacing.md). Neither resumes TLS sessions. The driver checks each join's token, the settings that the join token gave, and each definition's value.
`--schedule window` keeps the earlier times of uploads, which the busy sites and all first uploads still use. An agent's later uploads are not open-loop: one that is late starts
the next later, and the report counts the sites that missed a round. `--start-fraction` models a fleet that was running before.

Figures from before this change are not comparable. At 400,000 sites, 0.4.0's request after the blend alone was hedged 2.3 million times in three rounds.

With one core for 42,000 sites, the driver itself collapsed in a restart, with a lag of 35 s. Verifying each certificate once, which had gained nothing with OpenSSL 3.0, was then added, but not measured alone.
Give the driver at least as many cores as the nodes, and read its lag.
