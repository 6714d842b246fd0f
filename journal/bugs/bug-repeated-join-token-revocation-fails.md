# Repeating a killed `sites join-token revoke` failed

**Found by** a review of the admin commands. The second command exited with 1 and
`there is no join token`, so it never saved the revocation in `registry.snapshot`.

**Cause.** A revocation deletes the token's record, and a new command has a new `change_id`.

**Fix.** A token's id is the start of its hash, and the state keeps the hashes of withdrawn tokens.
The route succeeds without a log entry if it finds the id there. An unknown id is still refused.

**Test.** `test_a_join_token_can_be_revoked_again_unless_it_has_never_existed` in
`tests/unit/routes/test_repeated_changes.py`.
