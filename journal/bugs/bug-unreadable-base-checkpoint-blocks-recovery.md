# One unreadable base made `recover` fail

**Found by** an independent test of damaged disks. With a damaged inode of a base checkpoint, `recover`
found no intact checkpoint, although the base's copy was intact.

**Cause.** `read_stored_payload` tried the copy only if the base's record was absent, not after a read
error.

**Fix.** It tries the copy after any error, and raises that error only if the copy does not help. That
also covers manifests, and a node's start.

**Test.** `test_one_unreadable_copy_of_a_base_costs_no_checkpoint`.
