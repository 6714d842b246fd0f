# `nodes replace` left a node out if its disk could not hold its data twice

- **Found by** an independent test of the operator's tools.
- **Symptom:** on a disk that was 46% used, the command did not end, and the node stayed at "fewer than 536870912 bytes free". A repetition freed nothing.
- **Cause:** the command moves the old data aside on the same disk until the node has caught up, and checked no free space.
- **Fix:** without space for 1.25 times the directory, the command only marks an aggregator's disk as lost. The rejoin then reads every segment from the device, fetches what is missing, and replaces etcd's files and the commit record. A worker's data is deleted at once.
- **The first fix measured too little,** as a review found on a disk of 1,000 MB. It summed the file sizes of the stopped node, 198 MB, but a running one allocates 291 MB, and a node that has been down needs even more. The command now takes the allocated space of the largest aggregator's directory. A repetition deletes an earlier run's old data if the refill cannot end beside it, which also frees a node that 0.4.0 left stuck.
- **Not chosen:** deleting the old data first, which may hold one of two copies of an upload. A refusal would leave the operator to do just that.
- **Test:** `test_a_replace_needs_no_space_for_a_second_copy` and the test after it in `tests/unit/admin/provisioning/test_nodes.py`.
