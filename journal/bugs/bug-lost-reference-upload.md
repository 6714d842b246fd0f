# One lost upload cost every site its blend of that round

**Found by** an independent test of the documented limits. After one bit in the only copy of an upload
was flipped, all other sites got 410.

**Cause.** A round was prepared only with its whole reference set, although spaces are computed apart.

**Fix.** Partial. A receipt's sketch has 8 bits of a hash of its space, so a node knows the space of a
lost reference. Sites of the other spaces now get their blends, bit for bit as without the loss. Sites
that upload only tags get none, because references decide their dimension, and one other space in 256
has the same hash. A resend of the lost upload restores the rest within 30 s.

**No fix exists for the upload's own space.** Take two runs that differ only in the values of that
upload, which is a peer of site S. P2 and P3 make S's blend a function of all acknowledged uploads, so
the runs require different blends. Once every copy is gone, the nodes keep 40 bytes about the upload, its
digest and sketch, while it decides kilobytes of the blend. So some two such runs leave equal disks, and
any answer is wrong in one of them. A site that is not its peer cannot be told apart either: that takes
the lost values, which also enter the space's statistics.

| Rejected option | Reason |
|---|---|
| Blend without it, with or without a log entry | Two contents for one version; see [cold start](../cold-start.md#a-lost-reference-upload) |
| Try every single bit against the digest | By the measured hash rate, 2.5 s for an upload of 21 kB, and 2.5 days for two bits. Disks lose whole sectors |
| A second copy or parity on the same disk | Makes a loss rarer, as three nodes do, but cannot end it |

**Test.** `test_a_lost_reference_costs_only_its_space_until_it_is_restored` in
`tests/unit/rounds/test_inputs.py`, and `tests/cluster/test_irreplaceable_data.py`, which
asserts that the lost upload's space gets no blend of that round, and keeps its receipts.
