"""Pauses, kills or restarts nodes just after a close, before they have delivered its blends."""

import asyncio
import contextlib
import os
import signal
import time

from benchmarks.node_usage import list_children, start_nodes

_FAULT_DELAY_SECONDS = 0.02
_OUTAGE_SECONDS = 5


def signal_node(local, name, signal_number):
    """Unlike `LocalCluster.signal_node`, this reaches the node's etcd too."""
    node_pid = local.get_pid(name)
    for pid in (node_pid, *list_children(node_pid)):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


async def inject_fault(arguments, local, admin, simulation, usage, exit_stack):
    """Return when the nodes were started again, or 0. `exit_stack` resumes a paused node."""
    if arguments.fault in (None, "reconnect"):
        return 0
    round_index = arguments.fault_round - 1
    await simulation.wait_for_round(round_index, min(arguments.interval / 4, 30))
    nodes = (await admin.get_status()).nodes
    leader_name = max(nodes, key=lambda node: node.is_etcd_leader).name
    await simulation.wait_for_round(round_index, -_FAULT_DELAY_SECONDS)
    names = local.node_names if arguments.fault == "restart" else [leader_name]
    for name in names:
        signal_node(local, name, signal.SIGSTOP if arguments.fault == "pause" else signal.SIGKILL)
    print(f"{arguments.fault}: {', '.join(names)}", flush=True)
    if arguments.fault == "pause":
        exit_stack.callback(signal_node, local, leader_name, signal.SIGCONT)
    if arguments.fault != "restart":
        return 0
    with simulation.declare_outage():
        await asyncio.sleep(_OUTAGE_SECONDS)
        for name in names:
            await asyncio.to_thread(local.kill_node, name)
        restart_time = time.time()
        await asyncio.to_thread(start_nodes, local, arguments)
    await asyncio.to_thread(usage.take_sample)
    return restart_time
