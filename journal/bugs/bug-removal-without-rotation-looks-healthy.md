# `status --check` passed while a removed node's key still worked

**Found by** an independent test of the operations guide, which interrupted `nodes remove` before its rotation.

**Cause.** Only the nodes' certificates showed an unfinished rotation, and none had changed yet.

**Fix.** A node also reports one if the audit log has a removal and no later installation of keys. From the first
installation on, the certificates show it. A marker in the cluster directory was rejected, because a rotation from another
directory would not clear it.

**Test.** `test_status_check_fails_between_a_removal_and_its_rotation` in `tests/cluster/test_refused_keys.py`.
