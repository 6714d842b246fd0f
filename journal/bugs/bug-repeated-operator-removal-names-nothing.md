# A repeated `operators remove` named none of the admin's tokens

**Found by** an independent test of the operator's tools. The command was killed between the commit and its
output. The repeat said only that there is no such operator.

**Cause.** It listed the tokens only if the operator still existed.

**Fix.** If the audit log has the removal, it lists them and exits with 0. A name that never existed is still
refused.

**Test.** `test_a_repeated_removal_of_an_admin_names_its_tokens` in
`tests/cluster/test_interrupted_site_changes.py` interrupts the command after each of its requests.
