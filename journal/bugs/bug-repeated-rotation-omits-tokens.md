# A repeated `sites rotate --shown-to` left out the interrupted run's sites

**Found by** an independent test of operations. The command was killed after its first batch. Its repeat
exited with 0 and printed 25,000 of 30,000 tokens.

**Cause.** A rotated site no longer matched `--shown-to`, although nobody had its new token.

| Option | Verdict |
|---|---|
| Print after each batch | A kill between the commit and the print still loses a batch, and the repeat overwrites the file |
| A file of pending sites | An operator's directory may be read-only, and another operator may repeat the command |
| **A mark in the site's set of recipients** | Chosen. It needs no new field for each site |

**Fix.** The new tokens keep matching the filter until the command has flushed its output and sent
`DELETE /v1/admin/site-rotations`. A repeat rotates them again. This needs feature level 4, and costs
one request.

**Test.** `test_a_repeated_rotation_prints_a_valid_token_for_every_site` in
`tests/cluster/test_interrupted_site_changes.py` interrupts the command after each of its requests.
