# The third rule of trust follows wrong peers further

**Found by** an independent test of [that rule](../blend-trust.md), on the recorded rooms with new seeds. Each cell has the share of harmed site-days
and the mean gain, for 0.4.0 and then for this rule.

| Peers | 3 labels | 10 | 30 |
|---|---|---|---|
| Same room | 5%, 0.21; 4%, 0.18 | 5%, 0.02; 2%, 0.02 | 0%, 0.02; 0%, 0.02 |
| Other room | 7%, 0.15; 13%, 0.03 | 8%, 0.00; 9%, -0.03 | 2%, 0.00; 3%, -0.01 |
| All three double their labels | 10%, 0.15; 32%, -0.12 | 12%, 0.02; 27%, -0.10 | 7%, 0.01; 13%, -0.01 |

With 3 labels, a site alone has also improved by 0.11, which lowers each gain by that much. Drifting `motion` sites were harmed in 38% of the cases
with constructed blends, against 6%, and in up to 15% with aggregated ones.

**Cause.** The weight of the classes above the site's labels. Rows that only the blend puts there count as evidence of a fuller room.

**Open.** Without that weight, doubled labels harm at most 8%, but the same room's gain with 3 labels falls to 0.05. We kept the rule, because the
bugs that it fixed need no wrong peer: 20% of the sites were harmed on pooled days, and 39% in a room at its highest label.

**Test.** The expected failure `high_peer_labels_raise_counts`.
