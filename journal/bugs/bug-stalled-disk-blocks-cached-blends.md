# A stalled disk blocked the blends of returning sites

**Found by** an independent test of failure handling. With one node's writes frozen, 8 of 8 sites that
had missed a round waited 30 s for a 503, although other nodes held their blends.

**Cause.** A read of the blend cache waited for the lock of a stalled write, without a timeout, so the
node never asked an owner. Each such read also took one of the 8 shared disk threads, and the loop that
releases old rounds from memory stopped.

**Fix.** `AsyncBlendCache` has a thread of its own. Once one call has run for a second, every read is a
miss and every write is dropped, until that call ends. A plain timeout for each read was rejected: when
1,500 buses return, the queue alone could exceed it, and each miss costs a computation.

A read of a segment waited for the lock of a stalled append in the same way. It now uses the index in
memory first, which `tests/unit/storage/test_segments.py` checks.

**Test.** `test_old_blend_comes_from_its_owner_during_a_stalled_cache_write` in
`tests/unit/delivery/test_stalled_disk.py`.
