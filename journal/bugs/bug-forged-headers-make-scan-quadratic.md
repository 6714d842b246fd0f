# Headers inside a torn upload made a segment's scan quadratic

**Found by** an audit of the storage code. A torn record with 500 forged headers made the scan of a 122
kB file hash 50 MB.

**Cause.** After a damaged record, the scan resumes at the next magic bytes, and hashed as many bytes as
each header claimed. A site can choose the bytes of its prototypes.

**Fix.** After 8 failed candidates with magic bytes inside, a scan skips further ones, unless they start
like an upload and are no larger than one. So it never skips an intact upload, and a forged header costs at
most 128 KiB of hashing, whatever the file's size. Checking that a header follows each candidate was
rejected, because a forged size can point at another forged header.

The first fix had no exception for uploads, and instead refused any that contained the 8 magic bytes, which
as floats are 8.3e11 followed by 8.5e-33. Release 0.3.0 accepts such values, so that was undone.

**Tests.** `tests/unit/storage/test_scan_cost.py`, and `test_values_may_contain_the_magic_bytes_of_a_segment`
in `tests/cluster/test_http_limits.py`.
