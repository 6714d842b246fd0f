# Stale and duplicate uploads

## Problem

At 7am, 1,500 buses reconnect within a minute, after up to 48 offline rounds. Some lost power in the
middle of an upload and do not know whether it was saved. A closed round must never change, a
receipt must always be true, and the bus should have a current upload within 5 s.

## What the server does with an upload for a closed round

| Option | Why not |
|---|---|
| Add it to its round | Blends that sites already hold would change |
| Relabel it to the open round | A resend that crosses a close would count in two rounds. Replayed uploads would race, and an old one could replace a current one |
| Accept it and drop it | The receipt would be false |
| **Refuse it with `round_closed` and the open round** | Chosen. An upload that was acknowledged before the close still gets its receipt |

Refusing loses nothing. A prototype is a mean over the site's recent window, not an increment, so
the current prototypes cover the samples from the offline hours.

## What the site keeps

The same argument removes the queue. One site, 9 classes of dimension 256, reconnecting to a real
node after 48 missed rounds, fetching its last blend and uploading. Bytes include TLS, not TCP/IP:

| Client | Requests | Sent | Received |
|---|---|---|---|
| Queues an upload for every round and replays them | 50 (48 refused) | 472 kB | 27 kB |
| **One-slot outbox, rounds from the server** | 3 | 10.5 kB | 12 kB |

The outbox was first sketched as a list, with one outcome for each entry. But a site can only form
a key after a node has named the open round, and it settles the previous key first. So at most one
upload is ever unsettled, and the list became one row.

## Details that decide correctness

- **Look up before resending.** The lookup has no body, against 9 kB for the upload, and after a close
  a resend can only return the same receipt or a refusal.
- **A 404 does not free the key.** An earlier attempt may still be committing. The same content
  reuses the key; other content takes the next sequence.
- **A receipt is not always the end.** A site that lost its outbox starts again at sequence 1. If it
  had used only sequence 3, or repeats its first content, it gets a valid receipt for an upload that
  the round will ignore. So the client reads `Protoblend-Highest-Sequence` on success too, and sends
  again above it. Handling only `sequence_conflict` would leave the old prototypes in effect.
- **Clones back off.** Two devices with one identity would otherwise outbid each other up to the
  limit of 64 uploads a round. Each stops at its first receipt that is the highest.
- **Only a problem document is a refusal.** A proxy's bare 403 or 410 says nothing about the upload,
  and treating it as final would drop the outbox entry.
- **A clock in 1970 breaks TLS before it breaks rounds.** Taking rounds from the server was not
  enough, because every certificate is then "not yet valid". Never checking dates would accept
  expired certificates for ever. The client skips the date check only while its clock is earlier
  than the CA's own certificate, which proves the clock wrong. A later clock
  needed [another proof](bugs/bug-slow-site-clock-stays-offline.md).
