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

**The client** follows rules 1, 5 to 8 and 10 to 12 of [the API](../docs/api.md#writing-a-client): it
connects to the owner and the standby, repeats a poll every 40 s, watches a late owner, hedges and
backs off. Its only key share is X25519, and the nodes keep their host's TLS settings. It verifies
certificates, but not their cutoff and revocation names. It sends no deltas, gzip or JSON, never reports a
`deviations_key`, and keeps hedging after a timeout.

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
