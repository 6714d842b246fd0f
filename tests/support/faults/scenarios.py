"""Steps and parameter lists that several fault tests share."""

import itertools

import pytest


def create_matrix(*axes, quick=()):
    """Return every combination of `axes`. Those whose id is in `quick` run by default."""
    cases = {"-".join(map(str, values)): values for values in itertools.product(*axes)}
    assert set(quick) <= cases.keys()
    return [
        pytest.param(*values, id=name, marks=() if name in quick else pytest.mark.fault_matrix)
        for name, values in cases.items()
    ]


async def verify_recovery(cluster, load, *names):
    """Show that `names` vote and store again: serve a round with a majority that needs them."""
    await cluster.wait_until_ready()
    others = cluster.list_others(*names)
    await cluster.kill_nodes(*cluster.random.sample(others, len(cluster.names) // 2))
    await load.wait_for_full_round()


async def isolate_recent_uploads(cluster, load):
    """Commit a round on a bare majority, then kill that majority.

    Return one of its nodes, a copy of that node's disk from before the round, the majority's
    other nodes, and the nodes that missed the round. Those never heard of a newer disk state than
    the copy's. The caller must declare the outage.
    """
    names = cluster.random.sample(cluster.names, len(cluster.names))
    minority_size = len(names) // 2
    laggards, (faulty_node, *holders) = names[:minority_size], names[minority_size:]
    await cluster.kill_nodes(*laggards)
    copy = await cluster.copy_data_directory(faulty_node)
    await load.wait_for_full_round()
    await load.wait_for_moment("before-close")
    await cluster.kill_nodes(faulty_node, *holders)
    return faulty_node, copy, holders, laggards
