# A node that reaches too few witnesses passes its probes

**Fixed in 0.4.0** by [the commit record](../commit-record.md). The text below describes 0.3.1. The test is now
`test_a_node_that_passes_the_probe_beside_a_cut_off_member_gives_receipts`.

**Found by** a review of `/readyz?serving=true`, and reproduced on real nodes.

**Symptom.** Node 2's etcd member is cut off, and node 1 cannot connect to node 3's `peer_port`. Node 1 answers every
upload with 503, while the others acknowledge them. Yet it answers 200 to both `/readyz` and `/readyz?serving=true`.
Either fault alone refuses no upload. Behind HAProxy, six of six SDK sites had a receipt within 1.2 s.

**Cause.** The probes count the nodes that answer heartbeats. Node 2 does, but it cannot be a
[witness](bug-damaged-wal-tail.md), and is asked to relay a request only once it is one.

| Option | Verdict |
|---|---|
| Count only ready nodes | Not built. Full disks would again [empty the balancer](bug-low-disks-empty-the-balancer.md) |
| Fail the probe after a refused upload | Not built. The node would get no upload that could end the failure |

**Test.** `test_the_balancers_probe_fails_on_a_node_that_reaches_too_few_witnesses`, expected to fail.
