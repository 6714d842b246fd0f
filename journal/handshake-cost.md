# The cost of a handshake

## The problem

After a restart, every site needs one TLS handshake. At 0.9 ms each, 400,000 sites take 30 s of three
nodes of 4 cores, which is half of the time that P4 allows.

## Where the time goes

A profile of a front end under `benchmarks/handshakes.py` of commit b5916678, with X25519 and OpenSSL 3.0, gave 52% to OpenSSL
and its allocations, 24% to the kernel and 21% to Python.

An earlier trial had concluded that neither the CA store nor tickets matter ([node-speed.md](node-speed.md)).
Its clients offered P-384, which hid both behind 2.3 ms of key exchange. These are handshakes in memory,
without a socket, as means of 400:

| The server's context | X25519: server, client | P-384: server | Bytes from the server |
|---|---|---|---|
| With the CA file and two tickets, as before | 404, 767 us | 2,753 us | 1,806 |
| Without tickets | 360, 765 us | 2,520 us | 1,297 |
| Without the CA file | 300, 599 us | 2,512 us | 1,372 |
| **Without both** | 288, 662 us | 2,272 us | 862 |

The public context never verifies a client, so its CA file looked harmless. But if a certificate file holds no
chain, OpenSSL builds one from the store in every handshake, verifies its signature, and sends the root. The
client then parses that root, although it has it.

Each front end has its own ticket key and loses it at a restart, so a ticket was seldom valid.

## The result

Five alternating runs on a 32-core AMD EPYC virtual machine, in microseconds of a front end for a connection with
one request. The nodes were mostly idle, so the figures include wake-ups and cold caches.

| Version | Runs | Median | The client's median |
|---|---|---|---|
| a183d6f6 | 1,405, 1,693, 1,445, 1,395, 1,522 | 1,445 | 2,077 |
| Both changes | 1,112, 1,327, 1,247, 1,793, 1,177 | 1,247 | 1,725 |

The worst run waited 7 s for its host's processors. The rest of OpenSSL's time is the key exchange, the signature and
its provider lookups, which Python's `ssl` module cannot change. The group stays the host's choice.

## Waiting instead of backing off

An overloaded node shed every connection after 1 s, and its site then slept for a random time. Near the end of a
recovery, the nodes idled while the last sites slept. The shedding dates from a queue that was served oldest first.
Since deferred connections are served newest first, an old one costs only a descriptor.

`benchmarks/recovery.py --sites 12000 --cores-per-node 1 --processes 28 --outage 5 --interval 40 --uploads typical --faults restart`
ran alternately on the same machine, with SDK sites and the host's group P-384. Every history passed. Times count from
the nodes' start.

| Design | Last blend |
|---|---|
| Shed after 1 s (691310f4) | 37.8, 29.3, 33.7 s |
| **Shed after 8 s** | 23.8 s |
| The same, and the SDK subtracts the wait from its backoff | 25.0, 24.6 s |

The SDK's change gains nothing and was dropped, so sites of 0.3.1 gain as much. The 8 s stay below the SDK's connect
timeout, because a site opens no optional connection after it has been shed. A process that is short of descriptors
gives the oldest deferred connection's to the new one.

At their peak, the nodes served 810 sites a second, which gives a limit of 14.8 s. The recovery took 2.3 times that, and now
takes 1.65 times. The target of 1.4 is missed by the 4.5 s from the start to the first blend.

`test_recovery.py` took a shed connection as its evidence of overload, and now takes a deferred one. A review found that
weaker, because a connection is deferred after 0.2 s. The test's load, history check and deadline are unchanged.
