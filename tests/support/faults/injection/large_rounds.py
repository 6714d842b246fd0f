"""Makes a node with a few dozen sites load its rounds as one with hundreds of thousands does.

The fault `replay_stall` stands for a long replay of the log. `preload` and `single_pass` have no
effect, and are triggered when those steps start.
"""

import asyncio

from protoblend.control.consensus.follower import LogFollower
from protoblend.rounds import compute_client, inputs, scheduler, state_copy

_LIMITS = [
    (compute_client, "_MIN_PRELOADED_SITE_COUNT", 0),
    (compute_client, "_PRELOADED_SITES_PER_STEP", 16),
    (inputs, "_MIN_SINGLE_PASS_COUNT", 0),
    (inputs, "_MAX_SITE_COUNT_HELD_WHOLE", 0),
    (inputs, "_RECEIPTS_PER_STEP", 16),
    (inputs, "_UPLOADS_PER_STEP", 4),
    (scheduler, "_MIN_RESERVED_SIZE_BYTES", 0),
    (state_copy, "_MIN_DIRECT_READ_COUNT", 2),
]


def install_patches(trigger_fault):
    for module, name, value in _LIMITS:
        assert hasattr(module, name), name
        setattr(module, name, value)
    apply_page, append_shard_rows = LogFollower._apply_page, inputs._append_shard_rows

    async def apply_page_after_stall(*arguments):
        while trigger_fault("replay_stall"):
            await asyncio.sleep(0.02)
        return await apply_page(*arguments)

    def record_step(*arguments):
        """Only the preload selects its rows in a thread."""
        trigger_fault("single_pass" if asyncio._get_running_loop() else "preload")
        return append_shard_rows(*arguments)

    LogFollower._apply_page, inputs._append_shard_rows = apply_page_after_stall, record_step
