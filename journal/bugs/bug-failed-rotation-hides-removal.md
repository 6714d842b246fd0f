# `status --check` passed after a removal whose rotation had failed

**Found by** an independent test of [an earlier fix](bug-removal-without-rotation-looks-healthy.md). The first node of the
rotation could not write its keys, and etcd still accepted the removed node.

**Cause.** The audit entry precedes the installation, and any such entry counted as a rotation.

**Fix.** The entries of all but the last pass end in "(interim)", and do not count. If the last pass fails, the node's
certificate shows it. Auditing after the installation was rejected, because etcd's member restarts at that moment.

**Test.** `test_status_check_fails_after_a_removal_whose_first_keys_were_refused` in `tests/cluster/test_refused_keys.py`.
