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

**Fix.** [The fourth rule](../blend-trust.md#the-fourth-rule) takes no evidence from the blend's counts, and shortens a move above the labels by a margin that
grows with the move. The same test on 120 site-days, for 0.4.0, the third rule and the fourth:

| Peers | 3 labels | 10 | 30 |
|---|---|---|---|
| Same room | 5%, 4%, 1% | 6%, 2%, 2% | 0%, 0%, 0% |
| Other room | 7%, 12%, 2% | 8%, 6%, 4% | 2%, 2%, 2% |
| All three double their labels | 11%, 32%, 8% | 10%, 14%, 12% | 7%, 8%, 8% |

With 3 labels and doubled peers, the mean error is 1.92, 1.98 and 1.82. With peers in the same room, it is 1.84, 1.77 and 1.82.

**Still open.** Drifting `motion` sites with constructed blends are harmed in 9%, 44% and 33% of 90 cases. `multipath` sites whose peers halve their
labels are harmed in 3%, 34% and 28%.

**Tests.** `test_peers_that_double_their_labels_do_not_raise_the_error` and
`test_rows_at_the_highest_label_do_not_show_a_fuller_room_whatever_the_blend_counts` in `tests/unit/site/model/test_blend_trust.py`.

The open case has the expected failure `fitting_blend_harms_drifted_site`.

**Later.** [The fifth rule](../blend-trust.md#the-fifth-rule) removes most of the harm after drift.
