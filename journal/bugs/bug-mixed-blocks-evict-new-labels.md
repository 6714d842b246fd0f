# After a corrected time shift, new labels of frequent classes were evicted

**Found by** an independent test of the eviction fix. Door counts were imported an hour off and
corrected with `--replace`. Of the later samples of classes 0 and 1, 0 to 4 remained instead of about
130.

**Cause.** Our fix counted a block with mixed labels toward each of its classes, but evicted it only as
its rarest. A frequent class stayed the largest through blocks that it could not lose, and so lost each
new one.

**Fix.** A block counts only toward the class under which it can be evicted. Windows without mixed
blocks are unaffected.

**Test.** `test_mixed_blocks_do_not_evict_every_new_block_of_their_common_class`.
