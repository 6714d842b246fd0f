# `send_upload` returned the receipt of a replaced cluster

**Found by** an independent test of the clients. A site kept its state file, and sent the same content to a
new cluster that had the same round open. It got its old receipt, for which the new cluster answered 404.

**Cause.** Before it reused a saved receipt, the client checked only that the round was still open.

**Fix.** It also looks the receipt up, and otherwise uploads under the next sequence. After sending, it
returns only the receipt of that request. Comparing `Protoblend-Highest-Sequence` would save the lookup, but
the new cluster can hold other content under the same key.

**Cost.** One small request when a site sends the same content twice in a round.

**Test.** `test_receipt_of_a_replaced_cluster_is_not_reused` in `tests/unit/site/client/test_uploading.py`.
