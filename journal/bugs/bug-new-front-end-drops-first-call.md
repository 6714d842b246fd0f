# A new front end dropped its first call

**Found by** `tests/cluster/test_front_ends.py` on a busy machine. A request to a front end that had just replaced a
killed one got 503.

**Cause.** A front end accepts connections from its start, and connects two channels to the state process meanwhile. A
channel dropped the messages that were sent before it was connected, so the call ran into its timeout of 8 s. The second
channel, for polls, had made that window long enough for a handshake and a request. This was deduced from the node's log
and the code; the failing run was not reproduced.

**Fix.** A channel keeps its messages until it is connected.

**Test.** `test_messages_wait_until_the_channel_is_connected`.
