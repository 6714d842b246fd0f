# Tests that failed once on a busy machine

No log of these failures was kept. So each cause below explains the symptom, but may not be the one that occurred.

| Test | Cause | Evidence | Change |
|---|---|---|---|
| `test_disk_of_a_running_node_is_damaged[old-copy-follower-before-close]` | The node creates and deletes files that the test's `cp` writes | Slowed with strace, `cp` exited with 1 in both runs, with "File exists" | A failed copy is deleted and made again, so the node gets the partial one and a whole one |
| Two cases of `test_dashboard.py` | The fixture assumed that three polls arrive within 2 s. A later one has no latency | With one poll 6 s late, both cases that expect "3 sites" failed | The fixture sends the polls itself, and waits for a later poll on each node |
| `test_interrupted_demo_leaves_nothing_behind` | Perhaps its own `TMPDIR`, whose port cursor could offer another test's ports | From reading only. It passed 10 runs on busy cores before the change | It shares the cursor |
| `test_unsupported_nodes.py` | Unknown | It passed 8 runs on busy cores | None |

The copy had a second fault. If the node had created its directory first, `cp` put the copy inside it, and the case tested an empty disk.

## A uniformly slow disk at a load of 100

`test_a_uniformly_slow_cluster_keeps_its_leader[3-disk-0.1]` failed once in the fault matrix of 1123d579, on 32 cores with a load of about 100.
Some sites had no blend of round 6 or later within 70 s. Their history shows no late blend: a request took 2 to 3 s, so their uploads missed
the rounds of 5 s, and their next receipts came in the run's last 15 s. The probable cause is strace, which stops all three nodes at each system call.

The test was not changed. To look for a regression, it then ran twice beside that of b5916678, at a load of 20 to 40. It took 50 and 48 s,
against 50 and 49 s. Another run, at a load of 40 to 90, passed in 98 s. The older commit has not run at a load of 100.
