# A front end's TLS transport and HTTP rules

This supersedes the choice of aiofastnet for site connections in [front-ends.md](front-ends.md).
Connections between nodes still use it.

## Problem

Ordinary clients failed. Java's default client offers `Upgrade: h2c`, and got 400 if its request
had a body. A client that closed its sending direction after the request got nothing. A missing or
repeated `Host`, an unknown transfer coding, `100 Continue` for HTTP/1.0 and gzip with several
members were all handled against RFC 9110, 9112 or 1952. And a connection cost about 70 KiB, which
is 12 GiB for the 170,000 connections that a node of a million-site cluster holds.

## The transport

| Option | Writes after a half-close | Memory of a connection |
|---|---|---|
| asyncio's or uvloop's TLS | No | About 50 KB more than aiofastnet, by the earlier entry |
| aiofastnet | No: it ignores the result of `eof_received` | 74.5 to 76.2 KiB, with two buffers of 24 KiB |
| aiofastnet with smaller buffers | No | Not measured, since it fails the first column |
| **A non-blocking `ssl.SSLSocket`** | Yes | 21.3 to 25.0 KiB |

The figures are from three alternating runs of `benchmarks/connections.py --connections 3000`, and
include the waiting poll in the state process. OpenSSL reads the socket itself and frees its buffers
while a connection is idle.

The price is a system call for each TLS record. With both transports in one process, alternating
three times on a busy machine:

| CPU time of the server | aiofastnet | `SSLSocket` |
|---|---|---|
| A handshake with P-384 and one request | 5.7 to 6.0 ms | 5.6 to 5.8 ms |
| A request and a response of 21 KB each | 136 to 154 us | 156 to 188 us |

The benchmark's own CPU figure was 7.4 to 7.7 ms against 6.2 to 6.5 ms, which looked like an extra
curve operation. The table above does not confirm that, and the difference was not explained.
Sending no session tickets saved about 1% of a handshake, so they stay.

## Telling a half-close from a disconnection

Both arrive as the end of the input. Treating it as a half-close would keep the long poll of every
client that has given up, for up to 15 minutes. Only a write tells them apart, because a closed
socket answers it with a reset.

| Probe | Verdict |
|---|---|
| TCP keepalive | A closed socket acknowledges probes for a minute |
| An interim response | HTTP/1.0 forbids it, and simple clients take it for the response |
| **The first bytes of the response, one at a time** | Every response starts with `HTTP/1.`, so they can be sent before the status is known |

## Upgrades

The parser skips the body of a request that offers an upgrade. The connection now feeds the same
head without `Upgrade` to a new parser, so the body, keep-alive and pipelined requests take the
ordinary path.
