# A deleted device joined again if it had lost the reply to its join

**Found by** an independent test of fleet management.

**Cause.** A node recognizes a withdrawn device by its token's hash. The token contains its
generation, which only the reply tells the device.

**Fix.** From feature level 6 on, the withdrawal of a joined site's token records its generation
under a hash of the site id, in 12 bytes. The node tries those generations. That needs no change on
devices, and covers sites that joined under 0.4.0. A hash of each secret, stored at the join, would
not. Of the withdrawals below level 6, only those of generation 1 are recognized.

**Test.** `test_a_deleted_device_that_lost_its_reply_does_not_join_again` in
`tests/unit/routes/test_repeated_changes.py`.
