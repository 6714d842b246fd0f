# Two failures of the fault matrix on an overloaded machine

Both happened at a load average above 100 on 32 cores. Each test then passed 3 of 3 runs on a quieter
machine, which does not show that the system is right. Neither test was changed.

**A node ended without a message.** In `test_minority_is_cut_off` with five nodes, node1 and its etcd member
ended within 2 s after the test had killed two other nodes. Its log has no error, and the kernel logged no
segmentation fault and no lack of memory. An independent load test saw one silent exit too, under libfaketime.

Our first guess was a SIGKILL to a stale process id. A review of every signal in the source and the tests found
no such path to that node, but three defects:

| Defect | Fix | Test |
|---|---|---|
| If a call timed out just as its TLS handshake ended, aiofastnet 1.2.0 closed the socket, while its transport kept using the descriptor. The event loop could then call `abort`, which prints nothing | `HttpClient` connects the socket itself, so only the transport closes it | `test_a_timeout_at_the_end_of_a_handshake_closes_no_socket_in_use` |
| SIGABRT and SIGSEGV left nothing in the log | A node prints its stack. A failed fault test prints the exit status of each node that has ended | `test_a_node_that_aborts_logs_its_stack` |
| A starting node locks `node.pid` before it writes its pid. Meanwhile, `cluster down` could signal a program that had received the previous pid | The process must also have that file open | `test_a_reused_pid_in_a_locked_file_is_not_taken_for_the_node` |

The first fits the symptom. Twelve tasks called a local server that resets and stalls connections, with timeouts
below 30 ms, while a thread opened files. In alternating runs, the client of 0.3.0 aborted its process within 2 s
in 3 of 3, and the fixed one in none of 3 runs of 20 s. Its speed was not measured.

Whole nodes without the fix survived 72 pauses that we aimed at their handshakes, because the abort also needs a later connect
that reuses the descriptor and times out. An independent test of the core found that, after two such exits under random faults. It cut
off one node, and paused the other two in turn, the second while its event loop was busy. That node ended with SIGABRT in 4 of 4
attempts without the fix, and in 2 of 4 with 0.3.0. `strace` showed the socket closed while still registered with epoll, and the abort
just after its number was closed again. Without the partition, or without the pauses, it ended in 0 of 4. With the fix, the same script
ended no node in 8 attempts. The first two exits left no status, so only their symptom ties them to this cause.
With the fix, the six cases of `test_minority_is_cut_off` that isolate two of five nodes pass.

**Too many new connections.** `test_sdk_sites_replace_a_failed_owner_on_open_connections` counted 52 against a
limit of 25, and failed 2 of 8 further cases under that load. In their histories, sites missed the round of the
fault, so the count included the next round's ordinary connections to standbys. We infer
[a starved driver](bug-starved-driver-misses-rounds.md).
