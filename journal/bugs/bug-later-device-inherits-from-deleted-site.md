# A device inherited from a deleted site with the same id

**Found by** an independent test of fleet management. The new device fed its encoder in the deleted
one's column order, and showed that one's health. The deleted site's tags also stayed in every later
backup.

**Cause.** Definitions, requests for a replacement, receipts and summaries name a site only by its
id. The table of distinct settings only grew.

**Fix.** From feature level 6 on, a deletion removes the id from the definitions and empties the
settings that no site has. A revocation does the former for unshared definitions. A close gives a
site no latest round for a deleted site's upload, and the site table takes no upload for a site
without a latest round. In the round of the deletion, the old device's sequences stay taken, which had
[its own effect](bug-replacement-reports-duplicate.md).

**Test.** `tests/unit/control/state/test_deleted_sites.py`, and
`test_a_site_inherits_no_upload_of_a_deleted_one_with_its_identifier` in
`tests/unit/reporting/test_table_loader.py`.
