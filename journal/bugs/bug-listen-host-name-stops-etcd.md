# A host name in `listen_host` stopped etcd without a cause

**Found by** a test of deployments. The status said only "the etcd member stopped (exit status 1)".

**Cause.** etcd binds only IP addresses and `localhost`. It logs that flag error as a warning, and the node asks only
for errors.

**Fix.** The node resolves the name once at its start, for all of its ports. It prefers the address in `node.host`, to
which the others connect. A name that does not resolve stops the node with a message that names `listen_host`.

**Test.** `tests/unit/serving/http/test_listen_address.py`.
