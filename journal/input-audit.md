# Audit of inputs, dependencies and layout

## Problem

Since version 0.1 the node gained its own HTTP server, deltas, a second upload format, new blend
fields, hashed tokens and new log commands, and the site gained a store, CSV readers and ONNX
encoders. The fault tests send only what our own clients send. So each decoder was fuzzed, a running
node got requests that no client of ours makes, and the code was read against the documents and
source of its libraries. Everything ran on one loaded 32-core machine.

## Faults

| Fault | How we knew | Fix |
|---|---|---|
| onnxruntime's official Linux builds send telemetry to their vendor, and keep a device identifier | `Privacy.md` in the installed package, version 1.32. The traffic itself was not observed | `ORT_DISABLE_TELEMETRY=1` before the import. Its `disable_telemetry_events` comes too late for the first event |
| An ONNX model with external weights was accepted if they were in the working directory. The space's hash and the site's state omit them, so other weights shared one space | Tried it. The error message had promised a refusal | The directory for external weights is the null device. That option needs onnxruntime 1.21 |
| The one output row of a model that pools its rows was broadcast to every row | Reading | The output's shape is checked, first on two rows |
| A valid request got the 400 of an invalid one that followed it on the connection, even if it was then committed | Fuzzing: the answers depended on how the stream was split | Earlier requests are answered first |
| A header or URL over 8 KB got 503 on the admin routes and the dashboard, although a front end allows 32 KiB. A single sign-on proxy adds such cookies | Raw requests. aiohttp has its own limits, also on the number of fields | The state process's limits follow the front end's |
| A `Content-Length` with 5,000 leading zeros got 500, and logged a traceback without needing a token | Raw requests. llhttp accepts it, and `int` stops at 4,300 digits | 400 |
| A client that read no response kept its forwarding slot for 30 s. 256 of them, with no token, would make `/readyz` answer 503 | Reading, then a test with one slot | The slot ends when the response begins |
| Each 2-byte chunk of an admin request was forwarded by itself | 400,000 chunks took 0.7 s, against 0.2 s on a site route | The chunks of one read are joined |
| A blend with a support of 1e-308 made `predict` raise, also after a restart. A class of 2^63 made `apply_blend` raise | Fuzzing the model behind the SDK's check, and then extreme values of each field | Such a class is ignored. No node is known to send one |
| A damaged encoder or model file raised `OSError` or `TokenError`, not `ValueError` | Fuzzing. The fleet reader already had a longer list | One list for both |
| A state file that lacked its first transaction was read as a state that had never been saved | Fuzzing, by splicing valid transactions | The payload's CRC starts from its offset |
| A transaction with a valid CRC and invalid content raised `DecodeError` | Fuzzing: a fuzzer that traces comparisons forges a CRC | It counts as damage |
| A private key on an unknown curve got 500 from `PUT /v1/admin/secrets/node` | Mutated admin requests. cryptography's `UnsupportedAlgorithm` is no `ValueError` | 422, and a one-line error in `certificates install` |

Wrong guess: that the two HTTP parsers, the front end's and aiohttp's, could be made to disagree on
where a request ends. Empty, combined and unknown `Transfer-Encoding` values, folded lines and bare
line feeds were all refused, and each forwarded request has a connection of its own.

## Fuzzing

atheris ran each target of `tests/support/fuzzing/` for 45 s, with a limit of 1 GiB and of 10 s for
one input. Four targets ran again for 90 to 150 s after the fixes. The table has the
last runs, none of which failed. Code in C (msgspec, llhttp, zlib, onnxruntime) gives the fuzzer no
coverage, so there it only mutates blindly.

| Target | Inputs | Target | Inputs |
|---|---|---|---|
| `http` | 218,000 | `command` | 1.5 million |
| `site-request` | 761,000 | `checkpoint` | 559,000 |
| `gateway-frame` | 4.6 million | `manifest` | 5.8 million |
| `upload-json` | 3.2 million | `segment` | 225,000 |
| `upload-msgpack` | 4.9 million | `segment-range` | 3.3 million |
| `canonical-upload` | 4.2 million | `site-state` | 11.6 million |
| `delta` | 3.1 million | `agent-input` | 75,000 |
| `blend-json` | 4.5 million | `site-list` | 34,000 |
| `blend-msgpack` | 2.4 million | `fleet-csv` | 44,000 |
| `applied-blend` | 359,000 | `fleet-file`, `fleet-array` | 93,000 and 41,000 |
| `site-token` | 8.6 million | `encoder-file`, `encoder-array` | 158,000 and 25,000 |
| `problem` | 7.7 million | `encoder-onnx` | 43,000 |

The query parameters and bodies of the admin routes, including the report's, were mutated against a
running node instead: 41,700 requests, of which only the two with an unknown curve got a 5xx.

A node also got about 90 raw requests, most of them on both a site route and a forwarded one:
chunked, byte by byte, 2,000 pipelined, 20 MB, a gzip bomb, 1 MB of chunk extensions or trailers, and
stalled. A stalled head was closed after 31 s, and a stalled body got 408 after 31 s.

Not fuzzed: the framing of the gateway's channel, the index of a checkpoint's parts, and the model's
records behind the store's checksums. Only a node's or a site's own process writes them.

## Roles

`tests/cluster/test_roles.py` sends every route's request as each of seven callers, now also with HEAD
and over one shared connection, because a front end decodes a body early once a connection has shown a
valid token. It also tries twelve other spellings of a path. No caller got more than its role.

A route used to be declared three times: in aiohttp's table, by its own call of the token check, and
in the OpenAPI table. Now one decorator determines all three, and the default is an admin's token.

## etcd 3.6 and 3.7

No build was available: conda-forge offered 3.4.16 at most, and Debian 3.4.23. **No cluster has run on
3.6 or 3.7.** Two things that new clusters depend on were checked separately:

- The source of 3.6.0, 3.6.18 and 3.7.5 defines every flag that a node passes. On the main branch,
  `--peer-cert-allowed-hostname` still calls `VerifyHostname` on the verified certificate.
- Name constraints are enforced by Go's standard library, and etcd 3.6.18 is built with Go 1.26. A
  TLS server in Go 1.26.3, configured as etcd configures its client port and its peer port, accepted
  the current generation. It refused an earlier generation, no generation, and a certificate in the
  form of version 0.1, for a node at an IPv4 address, at `::1` and at a DNS name: 24 of 24 cases.

The lowest versions that the package allows of cryptography (47.0, for HPKE) and httptools (0.7) pass
a round trip of the sealed keys and the HTTP connection's tests.

## Layout

import-linter now checks the layers inside `node`, `admin`, `aggregation` and `site`, and what a front
end and the site package may load. That showed one cycle to remove, between the admin client and
provisioning. Some remain between packages, though not between modules: `gateway` and `monitoring` each
have a part below the node's components and a part above them, so that contract names their modules.

Only `node/main.py` and `node/servers.py` see the whole `Node`. vulture found one unused constant.
The only repeated logic of the source among the 40 longest repeated passages is the
construction of an `Attempt`, in the SDK and in the simulator's independent client.

**One upload:** `frontend/http` → `frontend/site_api` → `protocol/uploads` → `gateway/channel` →
`gateway/dispatcher` → `ingest/uploads` → `ingest/batcher` → `replicator` → `follower` → `state`, and
the receipt goes back. `compute/inputs` collects it, and at the close `scheduler` → `job` →
`PreparedRound` → `delivery/long_poll` → `site_api`. The step that is hard to see is `UploadBuffer`,
which the replica fills and `compute/inputs` empties.

**One row:** `agent/rows` → `agent/processor` → `Site.estimate_counts` → `model/estimator` →
`model/classifier`, and `agent/runner` prints the line.
