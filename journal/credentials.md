# Tokens that no bundle reveals

Its rules for a restore and for a node with an empty disk are superseded by
[token-disclosure.md](token-disclosure.md).

**Problem.** Every bundle held `token.secret` and `admin.token`, so one stolen disk gave every site's
token, and replacing them meant visiting every device. Two documented behaviours had to stay: issued
tokens keep working, and a repeated `enroll` returns the same token, also to a plain HTTP client that
has only the admin token.

| Option | Verdict |
|---|---|
| Signed tokens, with the public key on nodes | No state for each site, but a signature check costs tens of microseconds, and issued tokens still need the HMAC key |
| Random tokens, stored as hashes | A repeated `enroll` could not return the token, so a lost response would lose it |
| Hashes on nodes, and the key in the cluster directory | Idempotent only through the CLI, and each admin needs the key |
| Hashes, and the key under a master key that each admin's token wraps | Rotation cannot rewrap for admins whose tokens are absent, so the master key never changes. Whoever once had it reads every later key from any disk |
| **Hashes, and the keys encrypted to a public key derived from each admin's token** | Chosen. Any admin can encrypt a new key to all others, and a node can decrypt only during an admin's request |

`secrets rotate sites` adds a key and keeps the old ones, so `enroll` still returns old tokens. It
cannot take back tokens that a thief of a 0.1.0 bundle has derived: they equal the sites' own.

## Details that decide safety

- The hash is cut to 128 bits. With 64 it could be a machine integer, but a thief with a disk could
  then search offline for a token that matches.
- The X25519 key is `HMAC(label, token)`, not `HMAC(token, label)`. HMAC replaces a key over 64 bytes
  by its SHA-256, of which nodes store half.
- A deleted site leaves no record, so one number, `min_token_generation`, rises past its generation.
  A restore moves it to the Unix time in milliseconds. No token is ever issued twice.
- A node can no longer tell a forged token from one that is newer than its state. It reads the log
  only if the claimed generation is above the one that it knows, and such reads are shared. The rate
  limiter sees only verified tokens, so forged ones cannot fill it.
- `status` must work without a quorum, so each node saves the operators' hashes. Admin routes check
  the token again at the head of the log.
- Nodes delete the two old secrets by themselves. Waiting for the operator would leave the leak in
  place by default. A file outside the bundle is kept, because it may be the only copy.

## Cost

A check with rate limiting, for random sites out of a million, in CPU time on a busy machine. Old and
new ran alternately, six samples each.

| | Median | Range |
|---|---|---|
| 0.1.0: HMAC, and a limiter that keeps every credential | 9.1 us | 6.8 to 10.4 |
| Hash lookup, the same limiter (three earlier samples) | 8.8 us | 8.3 to 10.1 |
| Hash lookup, a limiter that keeps 10 s of site identifiers, `binascii` called directly | 6.6 us | 5.2 to 8.4 |

The last two changes were not measured apart. A site takes 196 bytes of memory, with its identifier,
and 35 bytes of a checkpoint. Its tags are an index into a table of cohorts, because decoding would
otherwise allocate two more strings for each site.

Listing a million sites first sorted in runs and merged them between iterations of the loop, but
still encoded and sent the answer in one step: a probing site waited 1.3 s. Encoding and sending 2,000
sites at a time brought that to 0.1 s (`benchmarks/enrollment.py`, one run each).
