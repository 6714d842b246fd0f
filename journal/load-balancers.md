# Load balancers

**Problem.** With a balancer as every node's public URL, `status` asked the balancer three times and
got answers from the wrong nodes, so one dead node read as "0 of 3 nodes are ready". The SDK polls
for up to 210 s, and Debian's HAProxy ends a silent connection after 50 s, nginx after 60 s.

A public URL that several nodes share is taken to be a balancer, so there is no further setting.

| Long polls | Verdict |
|---|---|
| Shorter polls in the SDK | Deployed sites would not change, and every fleet would pay for it |
| Keep-alive bytes | The status is unknown until the poll ends, and a 204 has no body |
| A limit on every node with a public URL | It would end the polls of clients behind a plain port forward, which work today |
| **A limit of 45 s on nodes that share their URL** | Chosen. About 14 polls in a 600 s round instead of 4 (calculated) |

Admin commands go to each node's own address, and try the balancer second. `status` uses the view
from behind the balancer only if no node answers directly: that view rests on heartbeats and can be
2 s old, which is too old for a rolling restart.

**Checked** with HAProxy 2.6 in TCP and in TLS-terminating mode, in
`tests/cluster/test_load_balancer.py`.
