# A cut-off node kept the connection after some refusals

**Found by** an independent test of the clients. The 503 of a space definition or an admin request
lacked `Connection: close`, so a TCP balancer kept that client on the node.

**Cause.** Only the refusals that a front end wrote itself closed the connection, not those that it
relayed.

**Fix.** Both use one rule.

**Test.** `test_a_relayed_refusal_of_a_cut_off_node_closes_the_connection` in
`tests/unit/node/frontend/test_forwarding.py`.
