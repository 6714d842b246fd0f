# One error ended a loop, or the node's process

**Found by** an independent test of disk faults, and a review of the failure handling.

**Symptom.** `segments/` turned read-only on two of three nodes. Both exited when a round expired.

**Cause.** The handler of `run_periodically` read `step.__qualname__`, which a `functools.partial`
lacks. The `AttributeError` ended the task group. The same kind of mistake was in five more tasks,
which handled only the errors that they expected: the log follower ended the process, and the segment
writer, the read of a delta's base and the blend fetcher left their waiters unanswered.

**Fix.** A step's name no longer depends on its type. The writer, the base read and the fetcher answer
their waiters after any error. The follower makes the node unready with the error, and retries.

An entry that raises inside the state machine may be partly applied, so it is not retried: the node
stays unready, and asks for a restart. Reloading the checkpoint in place was rejected, because pages
in flight assume that the applied index never falls.

**Cost.** None in speed or format. A bug in the state machine now leaves a running, unready node
instead of an exit.

**Tests.** `test_a_step_of_any_type_is_retried_after_any_error`, the tests named
`test_an_unexpected_error_*`, and `test_a_state_with_a_partly_applied_entry_is_not_used_again`.
