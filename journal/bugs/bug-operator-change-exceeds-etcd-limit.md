# With hundreds of admins, no operator could be removed

**Found by** an independent test of the operator's tools. With 500 admins, the 112th removal failed, and
so did every later removal and rotation of the admin token.

**Cause.** Each removal adds a site key, and each admin had its own copy of every key. The log entry grew
with the product, past etcd's 1.5 MiB.

**Fix.** From feature level 4 on, above 4,096 copies, the list is encrypted once with a new key, and each
admin gets only that key. Dropping unused keys was rejected, because sites and disclosures refer to keys
by index. The entry now has room for 1,000 admins and [about 15,000 keys](bug-released-command-strips-site-keys.md).

**Test.** `test_many_admins_and_site_keys_fit_into_etcd_s_requests` in
`tests/unit/routes/test_concurrent_changes.py`.
