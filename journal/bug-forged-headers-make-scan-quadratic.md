# Headers inside a torn upload made a segment's scan quadratic

**Found by** an audit of the storage code. A torn record with 500 forged headers made the scan of a 122
kB file hash 50 MB.

**Cause.** After a damaged record, the scan resumes at the next magic bytes, and hashed as many bytes as
each header claimed. A site can choose the bytes of its prototypes.

**Fix.** Nodes refuse an upload that contains the 8 magic bytes, which as floats are 8.3e11 followed by
8.5e-33. After 8 failed candidates with magic bytes inside, a scan skips further ones. All other
candidates are nearly disjoint, so the scan is linear. The limit alone would not be safe: a site could
then make a scan skip its own intact upload, at the cost of its peers' blends. Checking that a header
follows each candidate was rejected too, because a forged size can point at another forged header.

**Test.** `tests/unit/storage/test_scan_cost.py`, and the reserved byte sequence in
`tests/cluster/test_http_limits.py`.
