# Nodes described an absent site by an upload that never counted

**Found by** an independent test of fleet management.

**Cause.** The state's latest upload of a site was the last one to be committed, whatever its
sequence.

**Fix.** From feature level 6 on, it is the one with the round's highest sequence.

**Test.** `test_an_absent_site_has_the_upload_with_its_highest_sequence` in
`tests/unit/reporting/test_table_loader.py`.
