# Running only beside 0.3.1

**Problem.** Nodes and commands could run beside every earlier release, so most writers had a branch for each feature level.
Five expected failures were faults of those releases' own programs, which no later release can fix:

| Case | The earlier program |
|---|---|
| `released_site_trusts_replaced_key` | A site of 0.2.0 knows no cutoff, and one of 0.3.0 does not read it from `ca.pem` |
| `released_site_polls_paused_node` | A site of 0.3.0 never ends a poll by itself |
| `released_renewal_drops_revocations` | A command of 0.3.0 issues no revocation names |
| `status_misses_unfinished_rotation` | A node of 0.3.0 omits the rotation from its status |
| `early_rotation_hides_removal` | A rotation of 0.3.0 does not list the removed nodes that it skips |

**Decision.** Those programs are unsupported, and the tests of the first four cases went with them. The fifth concerns stored data. A
removal now counts as finished only if a rotation has listed the node, so such a cluster's `status --check` asks for one more rotation.

Stored data can still have levels 1 to 3, so the state machine keeps applying their entries. The question was when a node may write.

| Option | Verdict |
|---|---|
| Refuse to start on such data | The data would not open |
| Raise the level at once, as was done for level 1 | In a rolling upgrade from 0.3.0, the first new node would stop all the others |
| Wait until every node runs the new release | One dead node would keep a stopped cluster down, and its removal needs a change |
| **Raise it to 4 once a majority runs, and no earlier node answers** | Chosen |

Until then the node is unready, and answers sites and changes with 503 and "upgrade to 0.3.1 first". So no request is prepared
below level 4, and the writers of the earlier formats are gone. A command says the same to a node of an earlier release.

An earlier node that starts after the level has risen cannot decode the next checkpoint or round. The status names its release.
Its confirmations of unchanged uploads still do not count, because it does not read them back.

One such writer stays: uncompressed checkpoints and manifests below level 3. An unready node can still write those, and a running node
of 0.2.0 could not read a compressed one.

**Test.** `tests/compatibility/test_unsupported_nodes.py`.
