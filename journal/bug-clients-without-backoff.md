# Clients without a backoff keep an overloaded cluster overloaded (open)

**Found by** a review of the guarantees, which listed such clients as untested.

`benchmarks/recovery.py --plain-fraction 1 --cores-per-node 1 --uploads typical --outage 5` ran with
`plain_backs_off=False`. Other programs kept the machine's 32 cores at a load of 36 to 79, and shared those of
the driver and of a node. So these single runs show the direction, and not a capacity.

| Plain clients, 45 s rounds | Sites in the round of the restart | Close to last blend | Sites in the next round |
|---|---|---|---|
| 4,000 without a backoff | 154 | 75 s; 72 were late, and 6 had none | 1,636 |
| The same | 4,000 | 45 s | 712 |
| 1,500 without a backoff | 1,500 | 52 s | 0 |
| 4,000 with a backoff | 3,755 | 36 s | 3,884 |

The checker found no lost upload and no wrong blend. The first run also had 2,264 late receipts.

**Likely cause.** Each timeout closes a connection, and its immediate retry costs a handshake, which delays
other requests until they time out too. No fix was tried. A front end could limit its handshakes while requests
on open connections are slow.
