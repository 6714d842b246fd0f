# A removed node's bundle blocked every key rotation

**Found by** an independent test of the operator's tools, which added a node under a clock that was 30
days fast, and removed it. [An unreleased fix](bug-rotation-keeps-future-certificate.md) had caused it.

**Cause.** The rotation refused any certificate that had not started, but `certificates renew`, which
its message named, covers only listed nodes.

**Fix.** Only a listed node's certificate stops the rotation.

**Test.** `test_a_removed_bundle_from_a_fast_clock_does_not_block_a_rotation` in
`tests/cluster/test_refused_keys.py`.
