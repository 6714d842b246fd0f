# Tests that failed once on a busy machine

No log of these failures was kept. So each cause below explains the symptom, but may not be the one that occurred.

| Test | Cause | Evidence | Change |
|---|---|---|---|
| `test_disk_of_a_running_node_is_damaged[old-copy-follower-before-close]` | The node creates and deletes files that the test's `cp` writes | Slowed with strace, `cp` exited with 1 in both runs, with "File exists" | A failed copy is deleted and made again, so the node gets the partial one and a whole one |
| Two cases of `test_dashboard.py` | The fixture assumed that three polls arrive within 2 s. A later one has no latency | With one poll 6 s late, both cases that expect "3 sites" failed | The fixture sends the polls itself, and waits for a later poll on each node |
| `test_interrupted_demo_leaves_nothing_behind` | Perhaps its own `TMPDIR`, whose port cursor could offer another test's ports | From reading only. It passed 10 runs on busy cores before the change | It shares the cursor |
| `test_unsupported_nodes.py` | Perhaps a cold kernel cache, which any edit in `aggregation/` causes. Each upgraded node then compiles for about 40 s of CPU time | With four copies on two cores and a cold cache, all 4 runs failed: two nodes still compiled after 180 s. With a warm cache, all 12 passed. Reading found no race in the nodes | None. `scripts/test` compiles the kernels first |

The copy had a second fault. If the node had created its directory first, `cp` put the copy inside it, and the case tested an empty disk.

## A uniformly slow disk at a load of 100

`test_a_uniformly_slow_cluster_keeps_its_leader[3-disk-0.1]` failed once in the fault matrix of 1123d579, on 32 cores with a load of about 100.
Some sites had no blend of round 6 or later within 70 s. Their history shows no late blend: a request took 2 to 3 s, so their uploads missed
the rounds of 5 s, and their next receipts came in the run's last 15 s. The probable cause is strace, which stops all three nodes at each system call.

The test was not changed. To look for a regression, it then ran twice beside that of b5916678, at a load of 20 to 40. It took 50 and 48 s,
against 50 and 49 s. Another run, at a load of 40 to 90, passed in 98 s. The older commit has not run at a load of 100.

strace is the cause. The same load later ran once in each of four ways, on 5 cores of a busy machine. Without strace, the flushes of etcd are not delayed.

| Tracing | Delay of a flush | Receipt: p50, p99 | Close to blend: p99 |
|---|---|---|---|
| None | None | 0.02, 0.04 s | 0.2 s |
| None | 0.1 s | 0.25, 0.42 s | 0.3 s |
| strace | None | 1.04, 2.33 s | 5.4 s |
| strace | 0.1 s | 1.22, 2.26 s | 4.4 s |

A receipt waits for two flushes in turn, of its payload and of its log entry, so the nodes waste little. The test has a margin of about two: a site needs
the open round and a receipt within a round of 5 s.

## The release's fault matrix

On 909207ea, 563 of 566 cases passed. Ten ran at once on 20 cores, at a load of up to 190. No test was changed, and the later runs are a diagnosis, not a result of the matrix.

| Failed case | Symptom | On four free cores |
|---|---|---|
| `test_a_stale_member_answers_a_rejoining_member` | No node was ready after 180 s. The host took about 30% of the CPU time, and a call through the test's proxies took 0.3 to 0.5 s | Passed in 32 s, in one run |
| `test_the_majority_does_not_wait_for_a_slow_node[3-leader-link-0.1]` | A median receipt of 101 ms, against a limit of 100 | 17 and 20 ms |
| The same with 5 nodes | 165 ms | 23 and 37 ms |

The new [spacing of batches](../batch-spacing.md) was a suspect. With the earlier one, the same runs gave 18 ms twice, and 25 and 38 ms, so it is not the cause on free cores.

## The whole suite on two cores

On fa35f7f7, with two workers, 4 of 6,233 tests failed in 131 minutes. The first three failed while the host took about 30% of the CPU time.

| Test | Symptom |
|---|---|
| `test_no_optional_connection_is_opened_soon_after_a_shed_handshake` | Its upload missed a mock round of 0.5 s. Every test that calls `run_round` had [that race](#short-mock-rounds) |
| `test_agents_and_tokens_while_a_node_fails[kill-leader]` | Most uploads missed their rounds of 2 s |
| `test_fleet_reconnects_after_every_node_restarts[sdk-0.06]` | The same, with rounds of 5 s |
| `test_an_upgrade_loses_nothing_and_fails_no_round[stop-last]` | A request after a node's restart took over 8 s, and got 503 |

The other worker ran numerical tests meanwhile, which left a cluster and its sites one core. Alone on two cores, each of the three fault tests passed once. So `scripts/test` now runs the fault
tests alone on a small machine. The whole suite has not run in that order.

## Short mock rounds

`test_silent_sensor_has_the_status_no_data_until_its_next_row` failed in CI. The agent sleeps up to 1 s before it reads the open round, and
the mock's round lasted 1 s. The agent then saw the next round, of 600 s, and waited up to 300 s to upload, as designed. Six more tests or helpers scheduled
such a round. The mock now extends a round until it has an upload, and the agent's tests keep all later rounds short too.

## Uploads that miss rounds of 2 s

`test_rejoin_while_the_rounds_of_the_payloads_expire[empty]` failed once at a load of 160: some sites had no blend within 64 s. On three cores, it
passed beside 10 busy processes. Beside 28, it failed in the same way before its first fault. The nodes computed every round within 0.1 s, but most
rounds had no upload, and the 150 sites needed 25 s to start. The likely cause is the front ends' niceness of 8: beside nine busy processes for each core,
a front end gets about 2% of one. That niceness protects the close and replication, so it belongs to the design of overload. The test was not changed.

The same case failed once more, with five clusters on four cores, and that run showed a second cause. Its uploads expire after 12 s. A simulated
plain site that got a legitimate 410 kept polling for that blend, and so never uploaded again. It now goes on, as the SDK's sites do, and the checker
still decides whether the 410 was right. The test is `test_only_a_410_after_the_close_ends_the_wait`.
