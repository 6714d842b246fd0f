# Repeating an interrupted `nodes add` added a second node

**Found.** An independent test of the operator's tools found it. The first command had ended while
it waited for its local node.

**Cause.** Nothing recorded an unfinished addition after `cluster.toml` was written.

**Fix.** The bundle has the file `joining` until a command has seen the node join. A repeat waits
for that node, unless the first command still holds the bundle's lock.

**Cost.** None.

**Test.** `test_a_repeated_addition_finishes_the_interrupted_one` in
`tests/cluster/test_directory_copies.py`.
