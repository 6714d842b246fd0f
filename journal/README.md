# Journal

Each entry records one design decision: the problem, the options with their measurements, what
failed, and the choice. Figures and module names are those of the time; [the docs](../README.md#documentation)
describe the present. "An earlier prototype" and "the design study" are throwaway programs that are
not in this repository.

Each file in `bugs/` records one bug: who found it, how it showed, its cause, its fix and its test.

## Counting at a site

| Entry | Subject | Superseded |
|---|---|---|
| [label-statements](label-statements.md) | The site stores what a label states | |
| [signal-check](signal-check.md) | When rows no longer fit the labelled room | |
| [held-measurements](held-measurements.md) | Rows that repeat one measurement | |
| [label-requests](label-requests.md) | Which periods a site asks about | |
| [drift](drift.md) | Drift between days | |
| [model-ablation](model-ablation.md) | Which rules of the site model pay | |
| [counting-targets](counting-targets.md) | Each counting target of 0.4.0, and its figure | |
| [narrow-labels](narrow-labels.md) | Sites whose labels span few counts | |
| [round-cpu-time](round-cpu-time.md) | The CPU time of a site's round | |
| [keyed-masking](keyed-masking.md) | A mask with a secret | |
| [deterministic-masking](deterministic-masking.md) | A mask that is a function of the rows | In part, by [keyed-masking](keyed-masking.md) |
| [upload-masking](upload-masking.md) | Noise that needs no sample identity | By [deterministic-masking](deterministic-masking.md) |
| [blend-trust](blend-trust.md) | How far a site trusts its blend | |
| [ok-status](ok-status.md) | When a count is `ok` | |
| [self-scoring](self-scoring.md) | How a site measures its error and gain | |
| [sample-keys](sample-keys.md) | What identifies a sample, the table of imported labels, and the expiry of rows | In part, by [label-statements](label-statements.md) |
| [block-log](block-log.md) | A sample keeps its block across corrections and resets | |
| [sample-noise](sample-noise.md) | Noise on published samples: its protection and its cost | By [upload-masking](upload-masking.md) |
| [wrong-counts](wrong-counts.md) | Counts that were confidently wrong | In part, by [ok-status](ok-status.md) |
| [label-ledger](label-ledger.md) | Which source gave which label | By [sample-keys](sample-keys.md) |
| [block-means](block-means.md) | Telling slow noise from a span of counts, and each parameter's effect | |
| [crowded-rooms](crowded-rooms.md) | Crowded and empty rooms without labels, and the cost of a count | In part, by [block-means](block-means.md) |
| [whole-day-model](whole-day-model.md) | Adapting through whole days, statuses and the filter | In part, by [crowded-rooms](crowded-rooms.md) and [block-means](block-means.md) |
| [recorded-csi](recorded-csi.md) | The estimator for recorded signals | In part, by [whole-day-model](whole-day-model.md) |
| [site-model](site-model.md) | The first estimator | By [recorded-csi](recorded-csi.md) |
| [adaptation](adaptation.md) | The first adaptation to unlabelled rows | By [recorded-csi](recorded-csi.md) and [whole-day-model](whole-day-model.md) |
| [site-model-designs](site-model-designs.md) | A shared encoder, or one that each site trains | |
| [sample-identity](sample-identity.md) | When two rows are the same sample | By [sample-keys](sample-keys.md) |
| [late-labels](late-labels.md) | Labels that arrive after their rows | |
| [reset-blocks](reset-blocks.md) | Keeping samples private across a reset | By [block-log](block-log.md) |

## Peers and blends

| Entry | Subject | Superseded |
|---|---|---|
| [algorithm-version-6](algorithm-version-6.md) | Small cohorts, and a wrong feature of two peers | |
| [algorithm-version-5](algorithm-version-5.md) | Checking a row against its whole cohort | |
| [column-orders](column-orders.md) | Sites without feature names, and renamed features | |
| [algorithm-version-4](algorithm-version-4.md) | Room types, distant cohorts and faulty sites | In part, by [algorithm-version-5](algorithm-version-5.md) |
| [peer-rule](peer-rule.md) | The default strategy | |
| [unlabelled-peers](unlabelled-peers.md) | Peers of sites without labels | In part, by [room-types](room-types.md) |
| [room-types](room-types.md) | Sharing only where it helps | In part, by [new-room-types](new-room-types.md) |
| [new-room-types](new-room-types.md) | No blend for a room type without labels | |
| [sharing-harm](sharing-harm.md) | Why two generators trail release 0.1.0 | In part, by [blend-trust](blend-trust.md) |
| [reference-set](reference-set.md) | A bounded set of peers for any fleet size | |
| [cell-search](cell-search.md) | Peer search in linear time | In part, by [reference-set](reference-set.md) |
| [single-peer-blends](single-peer-blends.md) | Blends that would reveal one site | |
| [space-definitions](space-definitions.md) | Which sites share a space | In part, by [column-orders](column-orders.md) |
| [withdrawals](withdrawals.md) | Removing a site from other sites' counts | |
| [exact-arithmetic](exact-arithmetic.md) | The same bytes on every machine | |
| [kernel-speed](kernel-speed.md) | The kernel against its hardware limits | |
| [compact-blends](compact-blends.md) | One byte for each value of a blend | |

## Consensus and storage

| Entry | Subject | Superseded |
|---|---|---|
| [commit-record](commit-record.md) | The aggregators keep their own record of the log | |
| [slow-nodes](slow-nodes.md) | Moving etcd's leadership off a slow node | |
| [close-rule](close-rule.md) | One rule for the close of a round | |
| [oldest-supported-release](oldest-supported-release.md) | Running only beside 0.3.1, while all stored data opens | |
| [commit-log](commit-log.md) | The commit log in etcd | In part, by [stale-reads](stale-reads.md) and [commit-log-cpu](commit-log-cpu.md), and by [commit-record](commit-record.md) |
| [stale-reads](stale-reads.md) | Majority reads and revocations | In part, by [commit-record](commit-record.md) |
| [commit-log-cpu](commit-log-cpu.md) | etcd's CPU time, and a node's start | |
| [replication](replication.md) | Quorum writes and repair | In part, by [unchanged-uploads](unchanged-uploads.md) |
| [unchanged-uploads](unchanged-uploads.md) | Storing a repeated upload once | |
| [durability-costs](durability-costs.md) | What verified reads and a second flush cost | In part, by [commit-record](commit-record.md) |
| [stale-uploads](stale-uploads.md) | Stale and duplicate uploads | |
| [disk-guard](disk-guard.md) | Keeping an empty or old disk from voting | In part, by [commit-record](commit-record.md) |
| [founding](founding.md) | Founding a cluster only once | |
| [rejoin-speed](rejoin-speed.md) | Filling an empty disk | |
| [failure-or-loss](failure-or-loss.md) | Telling a failure from lost data | |
| [wal-rotation](wal-rotation.md) | Rotating and verifying etcd's write-ahead log | |
| [feature-levels](feature-levels.md) | Rolling upgrades. Nodes of level 1 no longer run beside new ones | |

## Serving and scale

| Entry | Subject | Superseded |
|---|---|---|
| [listener-steps](listener-steps.md) | One queue for handshakes, and who gets the cores after a close | |
| [overload](overload.md) | Overload of a link, a disk or the CPU | |
| [restart-cost](restart-cost.md) | What a node does between its start and its first blends | |
| [site-pacing](site-pacing.md) | How a site paces its requests by the size of its fleet | |
| [site-routes](site-routes.md) | Definitions and joins on the front ends' channel | |
| [size-thresholds](size-thresholds.md) | Testing the paths that only large fleets take | |
| [node-tls](node-tls.md) | TLS between nodes without temporary files | |
| [costs-of-0.4.1-fixes](costs-of-0.4.1-fixes.md) | What the fixes of 0.4.1 cost | |
| [time-table](time-table.md) | Where the time goes at full size, and hard traffic | |
| [delivery-path](delivery-path.md) | Polls, watches and the open round in the front ends | In part, by [listener-steps](listener-steps.md) |
| [job-start](job-start.md) | What a node can do before the close, and workers' load on etcd | |
| [upload-path](upload-path.md) | The cost of an upload, and overload | In part, by [overload](overload.md) |
| [front-end-cost](front-end-cost.md) | A front end's CPU time and memory, and how many start | |
| [restart-handshakes](restart-handshakes.md) | Spending no handshake twice after a restart | In part, by [listener-steps](listener-steps.md) and [site-pacing](site-pacing.md) |
| [release-comparison-0.4.0](release-comparison-0.4.0.md) | Each alternating run of 0.4.0 against 0.3.1 | |
| [figures-of-0.3](figures-of-0.3.md) | Measurements of 0.3.0 and 0.3.1 | |
| [batch-spacing](batch-spacing.md) | How long a batch of uploads waits for the next | In part, by [overload](overload.md) |
| [alternatives-compared](alternatives-compared.md) | Version 0.4.0 against its first commit, PostgreSQL and Flower | |
| [state-in-arrays](state-in-arrays.md) | Sites and receipts in arrays | |
| [storage-process](storage-process.md) | A process that stores and replicates uploads | In part, by [upload-path](upload-path.md) |
| [compute-process](compute-process.md) | A compute process, polls in the front ends, and computing before the close | In part, by [delivery-path](delivery-path.md) and [job-start](job-start.md) |
| [handshake-cost](handshake-cost.md) | What a handshake costs, and how long it may wait | In part, by [restart-handshakes](restart-handshakes.md) |
| [costs-of-0.4.0-fixes](costs-of-0.4.0-fixes.md) | What the fixes of 0.4.0 cost in speed | |
| [load-driver](load-driver.md) | A driver that holds 800,000 TLS connections on one machine, and version 0.3.1 under it | |
| [scheduling](scheduling.md) | Which node computes which blend | |
| [sharded-inputs](sharded-inputs.md) | A node holds only the reference set and its shards | |
| [large-rounds](large-rounds.md) | The state process with 100,000 sites and more | In part, by [sharded-inputs](sharded-inputs.md) and [recovery](recovery.md) |
| [million-sites](million-sites.md) | A plan on paper | By [large-rounds](large-rounds.md) and [reference-set](reference-set.md) |
| [node-speed](node-speed.md) | Acknowledgements, delivery and memory | In part, by [front-ends](front-ends.md) |
| [front-ends](front-ends.md) | Front ends and one state process | In part, by [recovery](recovery.md) and [site-connections](site-connections.md) |
| [million-sites-on-twelve-nodes](million-sites-on-twelve-nodes.md) | The runs with 100,000 to a million sites, and the restart that failed | In part, by [cold-start](cold-start.md) |
| [cold-start](cold-start.md) | Restarting a large cluster: replay, reads and the workers' cache | |
| [ten-million-sites](ten-million-sites.md) | A plan on paper | |
| [close-gil-time](close-gil-time.md) | The GIL time of a large close | |
| [site-connections](site-connections.md) | A front end's TLS and HTTP | |
| [hedging](hedging.md) | When a site asks a second node | In part, by [recovery](recovery.md) |
| [recovery](recovery.md) | A whole fleet that reconnects | |
| [release-comparison](release-comparison.md) | 0.3.0 against 0.2.0 on one machine | In part, by [receipt-latency](receipt-latency.md) |
| [receipt-latency](receipt-latency.md) | The storm, pacing, and a small HTTP client | |
| [flower-comparison](flower-comparison.md) | A round against Flower | |

## Devices

| Entry | Subject | Superseded |
|---|---|---|
| [csi-sources](csi-sources.md) | Comparing only like packets | |
| [csi-parsers](csi-parsers.md) | Raw CSI: cut packets without checksums, and sensor clocks | |
| [csi-features](csi-features.md) | One feature set for all hardware | |
| [csi-still-people](csi-still-people.md) | People who keep still | |
| [strict-reader](strict-reader.md) | One CSV reader without look-ahead | |
| [label-exports](label-exports.md) | Label files of several rooms, and entries and exits | |
| [row-times-and-silence](row-times-and-silence.md) | Rows that no label may match, and `no_data` | |
| [agent-input](agent-input.md) | The agent's CSV columns | In part, by [strict-reader](strict-reader.md) |
| [site-state](site-state.md) | A site's durable state | In part, by [flash-writes](flash-writes.md) |
| [flash-writes](flash-writes.md) | Fewer writes to flash | |
| [site-traffic](site-traffic.md) | A site's network traffic | In part, by [unchanged-uploads](unchanged-uploads.md) and [compact-blends](compact-blends.md) |
| [site-footprint](site-footprint.md) | A site's memory and CPU. Only the agent now limits the allocator | |
| [site-package](site-package.md) | A package without server code | |

## Operations and security

| Entry | Subject | Superseded |
|---|---|---|
| [change-identifiers](change-identifiers.md) | How long a change's identifier is kept | |
| [restore-state-rules](restore-state-rules.md) | A rule for each field of the state in a restore | |
| [backup-request-size](backup-request-size.md) | The size of a backup's requests | |
| [join-tokens](join-tokens.md) | Who creates a joining site's token | |
| [site-settings](site-settings.md) | Central settings and health | |
| [key-epochs](key-epochs.md) | Certificates' start times as a counter in the log | |
| [certificate-delivery](certificate-delivery.md) | Sending certificates to the nodes, with one TLS context | |
| [backup-pin](backup-pin.md) | Holding retention back during a backup, and streaming it | |
| [operations](operations.md) | The operators' tools | |
| [admin-preconditions](admin-preconditions.md) | Admin changes that run at the same time | |
| [restore-sources](restore-sources.md) | Which cluster a restore takes its tokens from | |
| [restored-round-numbers](restored-round-numbers.md) | The first round after a restore | |
| [load-balancers](load-balancers.md) | Nodes behind one URL | |
| [credentials](credentials.md) | Tokens that no bundle reveals | In part, by [token-disclosure](token-disclosure.md) |
| [token-disclosure](token-disclosure.md) | Who may have a token, and what a restore may assume | |
| [node-certificates](node-certificates.md) | Refusing earlier node certificates. Its first lines give the present order of a rotation | |
| [certificate-cutoff](certificate-cutoff.md) | Making sites refuse a stolen server key | |

## Monitoring

| Entry | Subject | Superseded |
|---|---|---|
| [fleet-gain-estimate](fleet-gain-estimate.md) | The gain of sites that cannot measure it, its margin and its trend | |
| [dashboard](dashboard.md) | The fleet view and the checks for suspect sites | In part, by [site-table](site-table.md) |
| [outcome-report](outcome-report.md) | The report on whether sharing helps | In part, by [site-table](site-table.md), and by [fleet-gain-estimate](fleet-gain-estimate.md) |
| [paired-gain-trend](paired-gain-trend.md) | A trend that absent sites do not move | In part, by [fleet-gain-estimate](fleet-gain-estimate.md) |
| [site-table](site-table.md) | Site summaries behind the report and the dashboard | |
| [labelling-visits](labelling-visits.md) | Choosing sites to label by similarity | By [labelling-rule](labelling-rule.md) |
| [labelling-rule](labelling-rule.md) | Choosing them by a simple rule | |

## Evaluation

| Entry | Subject | Superseded |
|---|---|---|
| [evaluation](evaluation.md) | The evaluation harness | |
| [recorded-evaluation](recorded-evaluation.md) | Evaluating on recordings, and the verdict | |
| [whole-day-benchmark](whole-day-benchmark.md) | Measuring counts through whole days | |
| [fleet-generators](fleet-generators.md) | Generated fleets and scenarios | |
| [multipath-generator](multipath-generator.md) | A generator from a radio channel | |
| [motion-generator](motion-generator.md) | A generator that matches recordings | |

## Tests and audits

| Entry | Subject | Superseded |
|---|---|---|
| [fault-testing](fault-testing.md) | The fault matrix | |
| [continuous-integration](continuous-integration.md) | A case of every fault test file in CI, on 2 and 32 cores | |
| [test-strength](test-strength.md) | Weakened tests, and the review of changed ones | |
| [history-checker](history-checker.md) | Checking the promises from the clients' records | |
| [separate-machines](separate-machines.md) | The promises on separate machines | |
| [promise-audit](promise-audit.md) | Each promise, and what checks it | |
| [document-audit](document-audit.md) | Where the documents promised less than the brief, or contradicted each other | |
| [promise-audit-0.3](promise-audit-0.3.md) | The promises of 0.3.0 on separate machines, and the sharded fault matrix | |
| [promise-audit-0.3.1](promise-audit-0.3.1.md) | The promises of 0.3.1 under recorded loads, and its last runs | |
| [promise-audit-0.4.0](promise-audit-0.4.0.md) | The promises of 0.4.0 under recorded loads and a rolling upgrade | |
| [compatibility-tests](compatibility-tests.md) | Testing against released versions | |
| [audit](audit.md) | The node and the SDK against their libraries | |
| [input-audit](input-audit.md) | Inputs, dependencies and layout | |
| [cluster-audit](cluster-audit.md) | The cluster code of 0.3.0 | |
| [site-audit](site-audit.md) | The site code of 0.3.0 | |
| [user-trials](user-trials.md) | Whole tasks from the docs alone | |
