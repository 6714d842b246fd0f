# Connections of vanished clients used up every descriptor

**Found by** an independent test of the limits. 1,500 buses lost their addresses five times, and then nobody could connect for 30 minutes.

**Cause.** Only the idle timeout closed a connection whose client had sent no FIN.

**Fix.** Once all front ends are 85% full and no other can start, they turn on TCP keepalive and a user timeout of 20 s. The kernel
then ends the dead connections, while the last 15% take the new ones.

| Rejected | Reason |
|---|---|
| Keepalive at all times | Devices pay for traffic, and a large fleet's packet rate is already scarce |
| Close the connection that has been silent longest | It is usually a living site's long poll, so a full node would keep making its sites reconnect |
| One connection for each token | A token's connections spread over front ends, and may belong to a balancer |

**Tests.** `test_probing_ends_a_connection_only_once_its_client_is_gone` and `test_a_node_is_full_only_if_it_can_add_no_front_end`.
