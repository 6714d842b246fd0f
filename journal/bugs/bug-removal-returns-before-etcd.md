# `nodes remove` stopped a node that etcd still counted

**Found by** `test_a_new_aggregator_replaces_one_that_holds_the_payloads`, once, on an overloaded machine. It removes one of four
aggregators, kills the others 0.6 s later, and starts two of them. Their etcd members never elected a leader.

**Cause.** etcd's leader removes a member only after the commit log has removed its node, in a loop that runs every 0.5 s. The command
waited for the log alone, and then stopped the node. If that node led etcd, an election came first. Meanwhile etcd needed 3 of 4
members, so one more failure stopped all commits, although 2 of the 3 aggregators ran. The failed run's etcd files were not kept; a delayed
member removal reproduces the outage.

| Option | Verdict |
|---|---|
| Remove the member before the log removes the node | Not built. A removal can still be cancelled then, and the node would have to rejoin |
| Wait until one member lacks the node | Not built. That member may be the next one to fail |
| **Wait until a majority of the members lacks it** | Chosen. Every later quorum includes one of them |

**Fix.** A node's status lists `pending_removal_names`, and the command waits for it before it stops the node, also when it is repeated.
A node of 0.3.1 omits the field, so the command takes it from every upgraded node that reads the log. The first version took it from one view, which
could be that of 0.3.1. While no node is upgraded, none reports etcd's members, and the command returns as that of 0.3.1 does.
The second version also returned while no node read the log, as during an election. `test_a_lost_commit_log_confirms_no_removal` covers that.

**Test.** `test_one_of_three_nodes_may_die_as_soon_as_a_fourth_is_removed` in `tests/faults/test_interrupted_removal.py`.
