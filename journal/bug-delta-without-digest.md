# A delta without a digest can commit other content (open)

**Found by** the design of [unchanged uploads](unchanged-uploads.md#deltas). If a client compresses against
content other than the base that it names, and both have the same Adler-32, the node stores what the delta
expands to. The receipt has the digest of that content.

**Cause.** zlib checks its dictionary and its result by Adler-32 only, and the request has nothing stronger.

| Option | Verdict |
|---|---|
| Accept such a delta only if it expands to its base | The colliding delta does exactly that |
| Accept it only from the SDK of 0.2.0 | That SDK sends no header that identifies it |
| Refuse every delta without a digest | It closes the bug, but every site of 0.2.0 would send each upload twice, the second time whole |

**Why it stays.** The sites that would pay cannot hit the bug. The SDK of 0.2.0 compresses only against an
upload whose receipt it has verified by SHA-256, and a committed key never gets other content. Later SDKs
send the digest, as the API's documentation tells every client to.

**Test.** `test_delta_against_other_content_does_not_commit_a_third_content` in
`tests/cluster/test_shared_capacity.py`, marked as expected to fail.
