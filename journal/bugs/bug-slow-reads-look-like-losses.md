# A burst of unchanged uploads kept slow disks saturated

**Found by** `benchmarks/overload`, with disks that read 140 uploads a second. Receipts stayed at about 60 a second, less than a third of the capacity.

**Cause.** After a read-back times out, a disk confirms nothing for 5 s. The batcher took that for the loss of each payload, and
restored it to its old segment. That append first reads the old copy, and these reads took 80% of the device's time. So the next
read-back timed out too. For a delta, the node also read its base from the same device.

**Fix.** A disk that has not read a payload says so, and its denial shows no loss. An unchanged delta that no quorum confirms gets
`base_upload_missing` at once, after which its site sends the whole upload.

**Cost.** While any answering disk is in those 5 s, a lost payload is stored for the open round only. Its old rounds are not repaired by that upload.

**Tests.** `test_a_disk_that_reads_nothing_shows_no_loss` and `test_an_unconfirmed_delta_is_refused_without_a_read_of_its_base`.
