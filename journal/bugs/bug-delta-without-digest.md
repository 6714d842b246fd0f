# A delta without a digest could commit other content

**Found by** the design of [unchanged uploads](../unchanged-uploads.md#deltas). If a client compressed against
content other than the base that it named, and both had the same Adler-32, the node stored what the delta
expanded to.

**Cause.** zlib checks its dictionary and its result by Adler-32 only, and the request had nothing stronger.

| Option | Verdict |
|---|---|
| Accept such a delta only if it expands to its base | The colliding delta does exactly that |
| Accept it only from the SDK of 0.2.0, which verifies its bases | That SDK sends no header that identifies it |
| Stop advertising deltas | Sites of 0.3.0, which send the digest, would stop sending deltas too |
| **Refuse every delta without a digest** | Chosen, after it had first been rejected for its cost |

The code is 409 `base_upload_missing`, the only one after which the released `simulate` also sends the
whole body. The node's table of delta hashes is gone.

**Cost.** A site of 0.2.0 sends each upload twice, the second time whole. With 21 classes of dimension 256
and 144 rounds, that adds 144 bodies of 21.6 kB, or 3.1 MB a day, to [0.21 MB](../site-traffic.md#result).
This is computed from the body's size. Sites of 0.1.0 send no deltas, and those of 0.3.0 pay nothing.

**Tests.** `test_delta_against_other_content_does_not_commit_a_third_content` in
`tests/cluster/test_shared_capacity.py`, and `test_a_released_sdk_sends_a_digest_or_else_the_whole_upload` in
`tests/compatibility/test_released_clients.py`.
