# One command of 0.3.0 could cost a restored cluster its site keys

**Found by** a search for other fields that [0.3.0 drops from `registry.snapshot`](bug-released-command-strips-site-changes.md).

**Cause.** Above 4,096 copies, the site keys were [only in `encrypted_site_keys`](bug-operator-change-exceeds-etcd-limit.md). After a
restore from such a snapshot, no admin could enroll or rotate a site, or change an operator.

**Fix.** The operator `admin` always has its own copy. The snapshot has no other admin's keys anyway.

**Cost.** Such a log entry holds each key twice, so it has room for about 15,000 keys instead of 30,000.

**Test.** `test_many_admins_and_site_keys_fit_into_etcd_s_requests` in `tests/unit/routes/test_concurrent_changes.py`.
