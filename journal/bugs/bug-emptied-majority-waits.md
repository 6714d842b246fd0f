# A cluster waited for good after a majority's disks were emptied

**Found by** the fault tests.

**Symptom.** Disks were emptied one after another while their nodes ran. The nodes said only that they
waited to rejoin. `status` did not name `recover`, because every node answered.

**Why the cluster must wait.** Let nodes 1 and 2 be empty, and node 3 intact. In one history, node 3 saw
every commit. In another, it was cut off for a moment, in which the other two acknowledged an upload,
confirmed a revocation and served the blends of the open round. All three disks can be the same in both.
A cluster that resumes by itself would, in the second, deny that receipt, accept the token, and serve
another blend under the same version. And if the two disks are only unmounted, waiting loses nothing.
With every disk empty, a new founding would count rounds from 1 again. Only an operator knows that the
disks are gone for good.

**Fix.** When the disk reports show that no majority is left, each emptied node says so in its status and
log, and names `recover` and `restore`. `recover` now [keeps the open round](bug-recover-drops-open-round.md).

**Test.** `test_disks_that_are_emptied_in_use_name_the_recovery`.
