# A failed flush made a node take its data directory for replaced

**Found by** a run of the whole suite, in which `test_blends_are_served_with_a_full_commit_log_and_full_disks` failed. One node
logged "the data directory was deleted or replaced while in use", stopped its etcd member, and answered 503.

**Cause.** The disk began to fail between the rename of a `progress` file and the flush of its directory. The file had the new
content, and the node still expected the old one. On the failing disk, the member could not start again.

**Fix.** After a failed write, the node reads the file, and expects the new content if it is there. It still counts as unsaved, so
the next write has the same counter. The fault test is unchanged.

**Test.** `test_a_flush_that_fails_at_any_step_is_no_replaced_directory`.
