# An interrupted `nodes replace` kept the old uploads for good

**Found by** an independent test of operations. An expired upload was still in `replaced-*` after the
command had been repeated.

**Cause.** Each run moves the data to a new directory until the node has caught up, and deleted only
its own.

**Fix.** A run that completes deletes those of earlier runs too.

**Test.** `test_a_repeated_replace_deletes_the_data_of_the_interrupted_one` in
`tests/unit/admin/provisioning/test_nodes.py`.
