# `nodes add` hung after an interrupted key rotation

**Found by** an independent test of the operator's tools, which killed `secrets rotate nodes` in its
second pass. The new node never joined, and nothing named the cause.

**Cause.** The command read one node's certificate generation, and the new bundle presented only that
one, while other nodes required another.

**Fix.** It reads the generations of every ready node. If there are several, it writes nothing and says
to repeat the rotation, after which the addition succeeds.

The tester expected the first addition to succeed. It does not rotate by itself, because that would lock
out any node that is down, and abort a rotation that is still running.

**Test.** `test_an_add_is_refused_during_a_key_rotation`.
