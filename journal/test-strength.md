# The strength of changed tests

Each test below was compared with its former version: does it still fail on everything that failed
it before, and if not, was the former expectation wrong?

## Weakened between 0.2.0 and 0.3.0

| Change | Verdict | Now |
|---|---|---|
| `wait_for_full_round` returned once every site had moved past the round, with or without its blend | **Weaker than it said** | It waits, with the same timeout, until every online site holds the blend of that round or a later one. See `test_simulated_site.py` |
| The rolling upgrade from 0.1.0 was deleted | **Weaker.** Those nodes cannot run beside 0.3.0, but the documented path through 0.2.0 had no test | `test_an_upgrade_from_0_1_0_through_0_2_0_fails_no_round` has the former load and assertions for both steps. It is a `fault_matrix` case |
| The theft test stops all nodes, and waits for the feature level | Correct. That is the documented direct upgrade. The deletion of `token.secret` marks level 2, which is no longer the newest | Unchanged |
| The checker accepts a listed upload that was never answered | Correct. A commit can outlive its request. The bytes must have been sent before the close and never denied, and six unit cases show each exception | Unchanged |
| `test_stale_read_is_caught` kept its defect until a version went backward | **Weaker** | The defect lasts for one close again, and is repeated only if no site saw it. The test counts the outdated answers itself, and the checker must report at least as many under both rules |
| `test_vote_from_an_empty_disk_is_caught` gives the lagging node payloads | Correct. They predate the isolated round and hold no receipt. Without them the node may wait for the only holder of an acknowledged upload, as it must | Unchanged |
| Disk and network faults ran with deltas only | **Weaker** | `test_whole_uploads.py` runs them with the former workload and seeds too |
| Plain clients back off when the fleet reconnects | The test never ran otherwise, but left a gap | Two more cases have no backoff; see below |
| A restore from the directory alone passes `--trust-backup-tokens` | Correct: the directory misses revocations through the API | The case also requires the refusal without the flag |
| The settings digest was not checked for `excluded_sites` | **Weaker** for version 2 | Checked for versions 2 to 4 |
| `peer` support is compared after rounding | Correct: the blend holds the rounded value, and the tolerance is the same | Unchanged |

**Clients without a backoff.** On three cores of their own, the last of 450 sites had its blend after
16 s, and after 25 s with slow handshakes. With a backoff it took 17 s and 41 s. These are single runs.
The first attempt failed in both cases, with 63 s and over 70 s: they shared six cores with each other,
a third cluster and kernel compilation. Clients with a backoff were not run under that load.

**The intermittent timeout of the stale read test** was blamed on a site that always asks the faulty
node for the open round. Two runs with the defect on for 30 s had no such site among 40, so that cause
is still inferred. The test now waits for no site while the defect is on.

## Changed after 0.3.0

| Test | Verdict |
|---|---|
| `test_the_history_opens_from_the_log_and_from_a_backup`: level `>= 3` | **Weaker:** it passed without the upgrade to 4. It now requires the newest level |
| `test_released_files.py` took its versions from a table of ports | **Weaker:** a release could be left out unnoticed. It uses the list of releases again |
| `test_values_are_within_half_a_level` has the largest float32 only in version 3 | **A gap.** Version 4 keeps such rows in float32, which a new test requires |
| Two tests of misspelled room types moved to version 3 | Intended, but **a gap:** they now assert the result of version 4 too |
| The misspelled case of `test_room_type_is_inferred_from_the_means_of_the_fleet` | Intended. A new test has arbitrary names in version 4 |
| `test_new_version_of_a_source_removes_only_its_own_labels` | As exact, and follows the documented span. The cost: shortening a file's last line needs `replace` |
| `test_samples.py` no longer expects a correction back to be ignored | Correct: that was the bug |
| `test_the_age_of_a_reference_is_bounded` uses the default retentions | The same bound. Equal retentions have a new test |
| `test_an_unchanged_delta_reads_no_payload` was renamed | The same assertion. Verification of the copies must read them |
| The last restore of `test_restore_follows_a_restored_cluster_and_else_needs_trust` expects 401 | Stricter: a revocation survives |
| Four tests of local training were deleted | Correct: so was the training, and trained state has a compatibility test |
| Checkpoint fallback, rolling upgrade, determinism, the dashboard's outage, `test_count_depends_on_no_later_row`, the tolerance in `test_robustness.py` | Stricter |
| The defect `empty-disk-vote` also disables the check for forks | As strict: the checker is under test, and the loss must happen |
| Expected failures for a stale member, a damaged end of the write-ahead log, and stepped clocks | The fixed cases pass. The first two keep an expected failure for the case that remains |
| Constructors, mocks, HAProxy's check, and a first upload in `test_site.py` and `test_spaces.py` | Set-up only |
| `test_disk_is_damaged_while_the_other_holders_are_down` waits for the node's first answer | It failed on a busy machine, because a starting node sheds connections that have queued for 1 s. The observation is as long as before |

## Second review

An independent review of the changes above, and of later ones.

| Test | Verdict |
|---|---|
| `test_hidden_rollbacks.py` started node1 as soon as node2 logged its wait, instead of after 180 s | **Weaker:** a node that logs the wait and then votes would pass. Both other nodes must now stay unready for 15 s. A later vote is not observed |
| The same file waits for etcd's database before it damages the log | As strict: `unapplied-tail` is the former case, and is still expected to fail |
| `test_truncation.py` accepts a file's last label 1 after 11 | **Weaker, on purpose:** a complete file has the same bytes. It is a known issue. The refusal of a label file is tested again, with a cut time, which showed that short files are not checked |
| The tests that were deleted with local training | **A gap:** one was the only direct test of `reorder_inputs`, which has its own now |
| `test_look_ahead.py` has 40 sites | The same assertion, but it would pass without a blend. The counts must now vary |
| `test_date_column_hides_no_time_of_a_row` expects a warning | Intended. A new test requires that the row is counted and not recorded |
| The ramp in `test_unlabelled.py` | Its bounds are still below those of 0.2.0. The former formula holds for a varying count, with 10 seeds |
| People who keep still, and attenuation | Stricter: more cases, any status, and 0.1 instead of 0.25 |
| `wait_for_full_round`, and the stale read | Stricter, with the same timeouts |
| The wait for a first answer in `test_lost_disks.py` | As strict: the history covers that wait too |
| Stepped clocks, a slow site clock, a second failure, the stale member and the recovered open round | The same limits, and more assertions |
| `test_damaged_members.py` | Unchanged, but the disk guard may now catch skipped entries before the comparison does. `repeats` and `test_comparison.py` cover that |
| The tests of restores, withdrawals, label imports, mounts, foreign blends and the Node.js example | Only additions and set-up |

## Promises that are weaker than in 0.3.0

This is the state at the second review. [The document audit](document-audit.md#promises-that-changed-after-030) supersedes it.

| The documents now say | Verdict |
|---|---|
| A majority whose disks stall or fail fsync serves no blend | A known issue, with an expected failure |
| A damaged inode needs `fsck` | The same |
| Receipts stay longer after a change of the retentions | The same |
| A site can take drift for a move; a restart removes a node's counts | The same |
| A rejoin waits for a record's last possible holder | Needed for P1. A known issue |
| A misspelled room type gets no blend | It cannot be told from another type with a similar name. A known issue |
| A restore can void sites' blends | Needed for withdrawals. A known issue |
| Eight reserved bytes are refused; a slow clock skips the CA's expiry; piped day numbers can be an uptime | Known issues |
| With rounds under 13 s, a restart can fall into a round's last 10 s | No bug: such a round has almost no other time |
| `trains_locally` trains nothing; a new site without names shares only with its like | Intended, with upgrade steps |
