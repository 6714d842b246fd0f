# A valid enrollment exceeded etcd's request limit

**Found by** an independent test of the state machine. 5,000 sites with long identifiers and tags failed
after 30 s with "a majority of aggregators did not answer".

**Cause.** The log entry had each identifier four times, and passed 1.5 MiB. The etcd client retried that
permanent refusal until its timeout.

**Fix.** Tags that do not fit follow in further entries, before the response. Tokens, recipients and the
audit entry stay in one, which is at most 1.2 MB. etcd's refusal of a size is now 409 at once. Raising
etcd's limit was rejected, because it would hold only after every member has restarted.

**Tests.** `test_the_largest_enrollment_fits_into_etcd_s_requests` in
`tests/unit/routes/test_concurrent_changes.py`, and `tests/cluster/test_commit_log_contract.py`.
