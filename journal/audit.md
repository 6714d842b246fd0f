# Audit of the node and the SDK

The fault matrix tests the system against failing machines. It does not test what the code assumes
of its libraries, or input that no client of ours sends. So the node and the SDK were read against
the source of etcd and aiohttp, and each suspicion was tried on a local cluster. Module names are
those of version 0.1; [input-audit.md](input-audit.md) covers the later code. Timings are single
runs on a heavily loaded 32-core machine.

## Faults

| Fault | How we knew | Fix |
|---|---|---|
| aiohttp drains the body of a refused request, and decompresses it without yielding | One 1 MB gzip body with no token stalled `/healthz` for 3.3 s, above the 2 s liveness timeout. After the fix: 0.08 s | Automatic decompression is off. The node decompresses after authentication, up to the limit |
| A torn segment record still verifies if the next record begins with its missing bytes. The scan then resumed inside that next record, and lost it | Fuzzing. It needs no forgery when a write ends one byte before a final 0xf7 | After damage, the search starts inside the last valid record |
| SQLite quotes a damaged schema in its error, and Python raises `UnicodeDecodeError` for that, not `sqlite3.Error` | 128 of 1,500 one-byte changes to a blend cache raised it, so the cache was never discarded; 189 of 1,500 for a site's state | Caught in all three users of SQLite |
| A 1 MiB JSON upload of empty rows and one NaN | 416 ms of the event loop, against 3 ms for the largest valid upload. After the fix: 1 ms | Commas are counted before parsing |
| Certificates were reloaded in a thread, into a context in use | With reloads in a loop, 333 of 470 handshakes failed with `NO_SHARED_CIPHER`. No regression test: a single reload's window is too short | Reload on the event loop |
| etcd 3.7 has no `--experimental-peer-skip-client-san-verification`, but we accept "3.4 or newer" | The flag definitions of 3.4.16 to 3.7.5 | The flag follows `etcd --version`, and 3.3 is refused |
| The rate limit was kept by site and charged before the generation check, so a replaced token could keep its site at 429 | Reading, then a test | One bucket for each generation |
| A node that had lost the log but still received records kept every later round in memory | Reading, then a test | At most three rounds |
| On a node whose kernel failed its check, each round's job waited for ever, holding the round | Reading, then a test | A retired job that has not started is cancelled |
| Invalid `[initial_settings]` parameters were pinned by round 1, which could then not be computed | Reading | The node refuses to start |
| The SDK would save a blend whose fields differ in length as its last one | Writing the fuzz target | It counts as a failed attempt |

For the first, `lingering_time=0` is shorter, but it resets the connection under a client that is
still sending, which then cannot read its 401 or 413. For etcd, both flag names could go in the
environment, where an unknown one is only a warning, but 3.6 knows both and 3.3 would still fail late.

## Wrong guesses

- A MessagePack array header that claims 2^28 items does not make msgspec allocate them (0.19 to 0.23).
- `decode_canonical` checks structure, not values, and the kernel has no bounds checks. But with
  class 200, repeated classes or a count of 0, preparing the round raises before any kernel runs, and
  stored records are verified by digest. So the hot path got no second validation.
- Our read-only etcd transactions are linearizable, because their ranges are not `serializable`.
- A full batch of receipts is under 50 kB and an enrollment under 350 kB, against etcd's 1.5 MiB.
  A page has 120 ranges, against 128 operations. The gateway does not limit responses.
- No respelled path, and no `HEAD` request, got a site token past its own site.

## Fuzzing

atheris 3.1, 60 s for each target, one core each, inputs up to 4 KiB, a 512 MiB limit (peak: 75 MiB).
It sees only the coverage of our Python, not of msgspec. The first segment run failed after about
4,200 inputs; these are the final runs, which found nothing.

| Target | Inputs | Target | Inputs |
|---|---|---|---|
| Upload, JSON | 1.6 million | Manifest | 9.6 million |
| Upload, MessagePack | 3.4 million | Command | 7.2 million |
| Canonical upload | 3.0 million | Checkpoint | 8.5 million |
| Segment | 0.24 million | Blend, as the SDK reads it | 2.8 million |

`tests/support/fuzzing/` has the targets and the command; `tests/unit/test_decoders.py` is the
seeded version. The JSON blend decoder, which only the simulator uses, is checked for its exception
types alone.

## One upload, from the socket to a blend

`api/site_routes.put_upload` → `api/context` (token, body) → `ingest` → `protocol/uploads` →
`batcher` → `replicator.write` → `replica` → `storage/segments`; then `follower.submit` →
`etcd_log` → `state.apply` → `receipts`, and the receipt goes back. At the close, `scheduler` →
`round_job` → `round_inputs` → `PreparedRound`, while `delivery` and `blend_source` hold the poll.
The one step that is hard to see is `Replica.on_records`, a callback that fills `round_inputs`.
A search for unused code found two methods that only tests call. The only repeated logic in the
source is the construction of an `Attempt`, in the SDK and in the simulator's plain client.

## Left as it is

- etcd 3.5 to 3.7 were checked only by reading their source. The tests ran on 3.4.
- etcd's 2 GiB quota is left at its default. Two checkpoint intervals of full batches with the
  longest identifiers come near it, but that takes ten million uploads in one round.
- In a torn or damaged record, each forged header costs the scan a hash of up to the whole file.
  It takes both a hostile site and a crash during the write of its upload.
- A tags-only upload got the prototypes of the only site with those tags to within 2.4e-7, and its
  sample counts as `support`. This was at first only documented. It was a leak under defaults, and
  [single-peer-blends.md](single-peer-blends.md) has the fix.
