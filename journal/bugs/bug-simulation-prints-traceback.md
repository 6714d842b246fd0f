# `simulate` printed a traceback when a node was killed in a TLS handshake

**Found by** a run of the whole suite on two cores, in which `test_every_promise_holds_with_a_node_killed` failed.
Its recorded history passed the checker.

**Cause.** If the other side closes during a handshake, aiofastnet reports an exception class instead of an
instance, and `logging` fails to format it. Nodes already ignored that report, but the driver's processes did not.
The request itself failed and was retried as usual.

**Fix.** The driver uses the nodes' exception handler.

**Test.** `test_handshake_that_a_node_ends_prints_no_traceback`.
