# A replaced one-node machine started without its data

**Found.** An independent test of the operator's tools found it. The operator's copy of the bundle
founded the cluster again.

**Cause.** Only commands that read the status [marked that copy](../founding.md), and an operator need
never run one.

**Fix.** Every command that calls the cluster first marks the copies, unless that is done. A
directory from which no command has ever reached the cluster cannot know that it has run.

**Cost.** One more status request, until the copies are marked.

**Test.** `test_a_replaced_single_machine_does_not_start_without_its_data` in
`tests/cluster/test_directory_copies.py`.
