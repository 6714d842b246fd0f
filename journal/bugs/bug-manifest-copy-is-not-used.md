# A damaged base manifest counted as lost beside its copy

**Found by** an independent test of storage. With one flipped byte in `1.manifest`, the round's receipts
answered 410, although `1.manifest-copy` was intact.

**Cause.** The copy was read only as the base of a later delta, and never used for a repair.

**Fix.** Reads and repairs search both files, on every disk.

**Test.** `test_one_file_of_a_base_is_read_and_repaired_from_the_other` in
`tests/unit/control/archive/test_payload_writer.py`.
