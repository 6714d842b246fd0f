# One lost segment prevented every backup while a node was down

**Found.** An independent test of the operator's tools found it. `backup` failed with "no reachable
node holds 3 records", and wrote nothing.

**Cause.** A record counts as lost only if every aggregator answers, and a backup could leave out
only lost records.

**Fix.** Once its retries for a record have failed, `backup` asks the node to leave out what no
reachable node holds. It writes the file, names what is missing, and exits with 1, so that a script
keeps the previous backup.

**Cost.** `POST /v1/admin/records` has the parameter `skip_unreachable`. Nodes of release 0.3.0 fail
as before.

**Test.** `test_a_backup_leaves_out_what_only_a_stopped_aggregator_may_hold` in
`tests/cluster/test_operations_backup.py`.
