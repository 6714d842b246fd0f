# A restore dropped `listen_host` and the paths in `[files]`

**Found.** An independent test of backups found it. The restored node presented a generated
certificate in place of the operator's, and sites refused it.

**Cause.** Every new node got the first old node's options without the node-specific ones, and
`backup` and `restore` looked for certificates only at the default paths.

**Fix.** A node at an old address has that node's own options, with `listen_host`. Both commands
read the certificate from its configured path. The paths themselves are not kept, because they hold
the old node's data and keys, and the output names each.

**Cost.** None.

**Test.** `test_node_options_and_the_operators_certificate_are_kept` in
`tests/unit/admin/backup/test_restoration.py`.
