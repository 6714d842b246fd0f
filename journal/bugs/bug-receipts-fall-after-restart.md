# A driver got fewer receipts after a full restart

**Found by** [the audit of 0.3.0](../promise-audit-0.3.md), in which one driver's receipts fell from about 8,500 to
7,000 a round. Earlier, 14% to 27% of 30,000 sites had missed the round after a restart.

**Cause.** The driver sends no upload until its last site has the previous blend, or 60% of the round is over. It
then sends a whole round's uploads in the remainder, which can exceed the nodes' capacity. A site whose upload
crosses the close gets `round_closed` and a receipt in the next round, and skips its other planned uploads.

Three full restarts on nodes of one core, with two rounds of 45 s, account for every upload:

| Sites | Planned uploads | Receipts | Skipped after a close | Sent without a receipt |
|---|---|---|---|---|
| 12,000, typical | 35,526 | 35,501 | 25 | 0 |
| 12,000, full | 35,526 | 33,871 | 1,655 | 0 |
| 8,000, in bursts | 23,882 | 22,168 | 1,714 | 0 |

Every receipt was in its round. So no receipt was lost, and nothing was changed. The audit's histories no longer
exist, so that its shortfall had this cause is an inference.

**Test.** The history checker fails on any receipt that is missing from its round, or takes over 60 s.
