# What a front end spends on each connection

This supersedes the balancing of new connections in [front-ends.md](front-ends.md).

## The problem

With 400,000 sites, front ends took 4.9 of a node's 7 ms for each site and round, and 22 KB for each connection. An
operator also had to set `front_end_count`, because a process may have only 20,000 descriptors.

## The roofline

`benchmarks/connections.py` sends the same requests to a front end and to a bare server: a loop over `epoll` and
`ssl.SSLSocket` that answers with fixed bytes. The clients offer X25519. All figures are single runs on a shared AMD EPYC
virtual machine with OpenSSL 3.0, and vary by about 15% with its load.

| CPU time | Handshake and a request of 21 KB | A poll | Each second of waiting | Memory |
|---|---|---|---|---|
| Bare server, up to 5,000 requests a second | 585 us | 34 us | | |
| Bare server, 500 a second | 828 us | 171 us | | |
| b5916678, up to 5,000 a second | 881 us | 91 us | 0.5 us | 19.4 KiB |
| b5916678, 500 a second | 934 us | 244 us | 0.75 us | 19.4 KiB |
| Bare server, 900 to 1,000 a second, four runs | 557 to 615 us | 74 to 166 us | | 14.5 KiB |
| **Now,** 900 to 1,000 a second, five runs | 658 to 830 us | 84 to 103 us | 0.3 to 0.6 us | 17.5 KiB |

The first guess was that the parser and the handlers were too slow. But even the bare server's poll costs five times
as much when it wakes the process by itself. Each of 24 front ends gets under 200 requests a second, so nearly every
request did.

## What changed

| Change | Effect |
|---|---|
| From 4,096 connections on, a front end polls its sockets every 50 ms, and goes on while events keep coming | The poll's figure above. A request waits 25 ms on average. Smaller fleets are unaffected |
| Only the emptiest front ends accept, one for each core | A new connection woke all 24, and now wakes 4. Not measured by itself |
| Only connections with a short timeout are scanned every 2 s, and the others every 60 s | Most of the cost of waiting, which no longer grows with the connections |
| No event loop handle for each socket, and no output buffer while it is empty | 19.4 to 18.3 KiB |
| No parser between requests | 18.3 to 17.5 KiB |
| 32 handshakes in an iteration instead of 8, and an exchange with the state process every 8 ms instead of twice for each | Measured only with [the handshake queue](restart-handshakes.md) |
| A node starts one more front end for each that has used 85% of its descriptors | 400,000 sites need no setting. The number of enrolled sites bounds the growth |

## What failed

- **Adding the epoll object to the event loop after each interval.** Linux then visits every socket in it, under one
  mutex for the whole machine. With a million sites that took 22% of all cores. A batching front end now stays on its timer.
- **A full collection whenever the heap had grown by half.** New connections are such growth, so collections took 0.2 to
  4.3 s and freed about 100 objects. The limit now grows with the connections.
- **Killing a silent child at the first look that found it blocked.** A starved front end also waits for kernel locks, and 36
  healthy ones were killed during one pause of a million sites. A child must now be blocked at 16 pings in a row.
- **Transparent huge pages for `malloc`** (`glibc.malloc.hugetlb=1`): 89 and 88 us for a poll, against 84 and 91.

## What stands in the way

**CPU.** In a front end that only makes handshakes and sends blends, OpenSSL and its allocations take 56%, the kernel 19%
and Python 22%. A first round has 2.4 handshakes for each site, which are 1.4 ms even in the bare server. A poll costs 2.6
times the bare server's best figure, and 53% of it is Python, spread over many functions.

**Memory.** OpenSSL keeps 14 KiB for each idle connection, which the `ssl` module cannot release. After the loss of a node,
400,000 connections so take 5.5 GiB in the bare server, and 6.7 GiB here.

**Forking the children from a preloaded process** was not built. A front end has 23 MiB of private memory after its imports, so it
would save at most 70 MiB with four, and 0.5 GiB with 24. But the launcher and the tests find a node's processes as its direct
children, by their command lines, and each child ends with its parent through `PR_SET_PDEATHSIG`.
