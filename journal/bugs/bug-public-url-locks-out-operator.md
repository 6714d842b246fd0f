# After `nodes set-public-url`, commands reached no node directly

**Found by** an independent test of the deployment guide. The nodes had certificates of the operator's CA for their
hosts, behind a balancer that terminates TLS. `cluster restart` and `secrets rotate nodes` then failed.

**Cause.** With an own CA, the admin client verified a node only against the public name.

**Fix.** If that verification fails, it verifies the name of the host that it connects to, as any TLS client does. So does
`certificates list`. Refusing the new URL was rejected: `certificates install` checks the present public name, so a
certificate for only the new name can be installed only afterwards.

**Cost.** A second handshake for each request to such a node.

**Test.** `test_an_own_certificate_without_the_public_name_blocks_no_rotation` in `tests/cluster/test_refused_keys.py`.
