# The dashboard's fleet view, the suspect checks and the API document

How the fleet view is stored and sent is superseded by [site-table.md](site-table.md).

## The fleet view must not cost a second round

The page needs three facts that no node stores: which sites have no similar peer, which look faulty,
and who learns from whom. The first two need every site's blend, and the third needs peer weights. At
100,000 sites the blends of one round took 267 s of CPU over three nodes.

| Option | Cost at 100,000 sites | Verdict |
|---|---|---|
| Explain every site on the node that serves the page | One explanation takes 53 ms, so about 90 minutes | Rejected |
| Compute every blend again on that node | The round's 267 s, on one node | Rejected |
| Collect diagnostics in the kernel at each close | Not built. It adds to close-to-blend latency, even when nobody looks | Rejected |
| Each node judges its own shards against its own medians | Not built. The cheapest, but the lists would depend on the split, and a six-site fleet has two sites a node | Rejected |
| Each node measures the blends that it holds anyway; the serving node merges the measures and explains a sample for the heat map | Below | Chosen |

Measured once, on three local nodes with one compute thread each: 100,000 typical uploads of
dimension 256, and 10,000 silent sites. The 32-core machine had a load average of about 70 from other
work, so wall times are upper bounds.

| Step | Result |
|---|---|
| First view of a round | 23 s. CPU: 18 s on the serving node, including the probes below, and 4 s on each other node |
| The same view on a second node, with the measures cached | 17 s, with 14 s of CPU: the heat map's 240 explanations are most of the work |
| `/healthz` on the serving node, idle | p99 16 ms, maximum 37 ms |
| `/healthz` on that node during the build | p99 12 ms, maximum 38 ms |
| Overview, finished view, one page of a list, `/metrics` | Medians of 7, 2, 2 and 4 ms |

A low thread priority does not protect a close by itself, because a Python thread holds the GIL
whatever its priority is. So the work is cut into steps, and no step starts while the node has blends
to compute or within 3 s of a scheduled close. A close abandons the build. The effect on
close-to-blend latency itself was not measured: the machine was too noisy to resolve it.

A low-priority thread that is preempted with the GIL could also stall the event loop. With 4,000 sites
and the node on one core beside a busy loop (one run each), niceness 10 gave a view in 5.2 s and a
slowest `/healthz` of 19 ms; niceness 0 gave 2.4 s and 12 ms. The stall is small, so the thread keeps
its low priority, which leaves the CPU to etcd.

The heat map samples each cohort equally, because a proportional sample would miss the small cohorts,
which are the ones at risk. An explanation lists at most 256 peers, so under `fedapa` and `fedproto` the
weights do not add up to 1. Normalizing them would show a purity that those strategies lack, so the
rest gets its own column.

## Which sites are suspect

Five measures were tried on the `faulty` scenario of both generators (600 sites, seed 1), each as a
ratio to the fleet's median. The table gives `latent` / `multipath`.

| Measure | Healthy sites | Faulty sites | Used |
|---|---|---|---|
| Magnitude of the prototypes | 0.92 to 1.09 / 0.75 to 1.17 | Huge magnitudes: 10^6 | Past 10 or 1/10 |
| Spread between classes | At least 0.51 / 0.13 | Stuck sensor: 0 | Below 0.02 |
| Residual to the blend, pooled over classes | At most 1.9 / 2.6 | Median of wrong rare classes 1.9 / 2.8; of shifted labels 1.3 / 1.3 | Above 2.5 |
| The worst class's residual | At most 3.8 / 3.8 | Median of wrong rare classes 2.2 / 2.8 | No |
| The worst class against the site's median class | At most 3.7 / 2.8 | Median of wrong rare classes 1.5 / 1.7 | No |

The first guess was that the residual to the blend would find every fault. It does not: a site with
huge magnitudes has no peer and so no residual, and a stuck sensor's median residual is only 1.6 / 1.9,
because the classes of a healthy site are close together too. The second guess, that the worst class
would expose wrong rare classes, failed because healthy rare classes have three samples and are as
noisy.

With those limits fixed, on a fresh seed and 1,000 sites a fleet:

| Sites | `latent` | `multipath` |
|---|---|---|
| Healthy, in `faulty`, `uneven` and `mixed_samples` | 0 of 2,900 | 0 of 2,900 |
| Huge magnitudes | 25 of 25 | 25 of 25 |
| Stuck sensor | 24 of 25 | 25 of 25 |
| Wrong rare classes | 3 of 25 | 9 of 25 |
| Shifted labels | 1 of 25 | 2 of 25 |

Labelling errors are mostly missed. A lower limit would find more, but 1% of false alarms is 1,000
rows at 100,000 sites, and nobody reads such a list.

The healthy sites of `motion` differ more, and the fixed limit listed 1% to 8% of them. The limit is now the fifth power of the median's
ratio to the lower quartile, within 2.5 and 10. Faulty sites have large residuals, so they barely move that quartile. The upper one did as
well, but a quarter of faulty sites would raise it. The fourth power left 4 false alarms of 580 on `motion`, and the fifth 1. On another
seed and all three generators, false alarms fell from 13 to 1 of 1,740, and listed labelling errors from 6 to 5 of 30.

## Latency by round

Prometheus buckets at 0.5, 1 and 2 s cannot show whether a p99 is 0.6 or 1.0 s, and the quantiles of
several nodes cannot be averaged. Each node therefore also counts each round's latencies in buckets 2%
apart, which add up exactly. Only the coarse histogram is exported.

## The OpenAPI document

Schemas come from the message types through msgspec. The upload's limits are added from
`protocol/limits.py` and not declared on the type, because msgspec's own errors name the field but not
the value. The operations are a separate table, and a test compares it with the router.

With schemathesis's defaults, many invalid requests ended at 401, because it also mutates the
`Authorization` header, or at 403, because of a random site id. The test pins both. It found no
violation. The plain black-box tests found one: a chunked or compressed body one byte past the limit
was accepted, because aiohttp 3.14 refuses a body only above `client_max_size`.

The alert rules were checked once with `promtool test rules` (Prometheus 2.42): on healthy series none
fired, and on broken ones all 15 did.

## Faults found in a browser

| Fault | Cause | Fix |
|---|---|---|
| "Healthy" while full disks refused every upload; no names or advice in an outage | The page derived its own verdict from three flags | One function, `describe_health`, writes the sentences for the page and for `status`. A test compares them |
| "No round has closed" on a lone restarted node | A missing state and an empty one were both null | Every panel asks first whether the node can read the log |
| Lists were stale and differed between nodes | Enrollment was copied when a node built its view | Silent and excluded sites are read from the state after a linearizable read, and cached by its version. A request also waits up to 3 s for a new view, which is enough for a small fleet |
| The focus was lost on a refresh | Changed content was replaced whole | Elements are updated in place, matched by key. Matching by position would keep the focus, but on another site |
| "Peers 256" | The count was the length of a truncated list | The kernel reports the count, and the route pages the peers |
| Truncated labels | Fixed column widths with an ellipsis | Vertical column labels, and sticky row labels that wrap |

Behind a load balancer, consecutive requests reach nodes whose views are of different rounds. A list
and its counts therefore come in one response, and the page ignores one older than what it shows.

On three local nodes with 100,000 uploads of dimension 16 and 10,000 silent sites (one run, load
average 30), the view took 7.3 s to build, with `/healthz` at most 29 ms. Medians of seven requests:
overview 5 ms, a page of a list 7 ms, the report 8 ms, an explanation 18 ms. The first list after an
exclusion took 0.2 s.
