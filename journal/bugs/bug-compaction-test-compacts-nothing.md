# The test of a compacted log sometimes compacted nothing

**Found by** continuous integration: `test_commits_that_etcd_has_compacted_are_kept` damaged an entry of
the write-ahead log, and the reader still found a revocation after it. It failed in 1 of 12 reruns.

**Cause.** The test compacted up to the newest checkpoint, and assumed that one had been written during
its five rounds. Nodes write at most one a second, and the rounds can take 0.6 s. In the failing rerun
the checkpoint had index 13, against 33 to 53 in the others. etcd's database then held every revision,
so the reader rightly ignored the damaged file. The first half of the test passed in such runs without
testing anything.

**Fix.** The test waits for a checkpoint after its last round. Its assertions are unchanged, and the
product had no fault.

**Test.** The same test passed 40 of 40 runs.
