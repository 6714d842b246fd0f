"""Gets a blend from the cheapest source: memory, the cache, its owner or a computation."""

import asyncio
import collections
import contextlib
import functools
import time

from protoblend.control.consensus.follower import LogFollower
from protoblend.delivery.blend_fetcher import BlendFetcher, BlendKey
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.replication.node_client import NodeClient
from protoblend.rounds.job import BlendWaiter, RoundJob
from protoblend.rounds.owners import Owners
from protoblend.rounds.recomputer import BlendRecomputer
from protoblend.rounds.scheduler import Scheduler
from protoblend.runtime.hedging import call_hedged
from protoblend.runtime.tasks import iterate_batches
from protoblend.storage.blend_cache import AsyncBlendCache

_OWNER_HEDGE_DELAY_SECONDS = 0.1
# Below the timeout of the `BlendFetcher` that waits.
_LATE_OWNER_TIMEOUT_SECONDS = 0.25
_OWNER_POLL_INTERVAL_SECONDS = 0.25
_CACHE_TIMEOUT_SECONDS = 10.0
# After an outage, most sites may still need the previous round. It stays in memory while they ask.
_RETIRED_IDLE_SECONDS = 1.0
_BLENDS_PER_MESSAGE = 256
_BLENDS_PER_STEP = 4096


class BlendSource:
    def __init__(
        self,
        node_name: str,
        follower: LogFollower,
        scheduler: Scheduler,
        recomputer: BlendRecomputer,
        owners: Owners,
        cache: AsyncBlendCache,
        client: NodeClient,
    ) -> None:
        self._node_name = node_name
        self._follower = follower
        self._scheduler = scheduler
        self._recomputer = recomputer
        self._owners = owners
        self._cache = cache
        self._client = client
        self._fetcher = BlendFetcher(client)
        self._retired_use_time = -_RETIRED_IDLE_SECONDS

    def request_blend(self, round_number: int, site_id: str) -> asyncio.Future[Blend]:
        """The site must have taken part in that closed round. Fails with `ProblemError`."""
        job = self._scheduler.start_newest_job()
        if job is None or job.round != round_number:
            return asyncio.create_task(self._find_blend(BlendKey(round_number, site_id)))
        if site_id not in job.blends and self._find_other_owner(site_id):
            return asyncio.create_task(self._fetch_blend(job, site_id))
        return job.request_blend(site_id)

    def try_add_waiter(self, round_number: int, site_id: str, waiter: BlendWaiter) -> bool:
        """Like `request_blend` without a future. Return False unless the live job is the source."""
        job = self._scheduler.start_newest_job()
        if job is None or job.round != round_number or self._list_holders(round_number, site_id):
            return False
        if self._depends_on_owner(site_id):
            return False
        job.add_waiter(site_id, waiter)
        return True

    def is_computing(self, round_number: int) -> bool:
        """Return whether this node has not finished its own shards of that closed round."""
        return self._scheduler.computed_round < round_number

    async def _fetch_blend(self, job: RoundJob, site_id: str) -> Blend:
        """Nodes finish their own sites at about the same time, and a transfer is then cheapest."""
        while self._depends_on_owner(site_id) and not self._list_holders(job.round, site_id):
            await asyncio.sleep(_OWNER_POLL_INTERVAL_SECONDS)
        if not self._list_holders(job.round, site_id):
            await job.wait_for_assigned_sites()
        key, owner = BlendKey(job.round, site_id), self._find_other_owner(site_id)
        blend = await self._fetcher.request_blend(key, owner) if owner else None
        return blend or await self._compute_blend(key)

    def _depends_on_owner(self, site_id: str) -> bool:
        """The job of a node whose kernel fails never finishes."""
        is_serving = self._node_name in self._owners.serving_nodes
        return not is_serving and self._find_other_owner(site_id) is not None

    def _find_other_owner(self, site_id: str) -> NodeAddress | None:
        addresses = (node.address for node in self._owners.get_owners(site_id)[:1])
        return next((address for address in addresses if address.name != self._node_name), None)

    def _list_holders(self, round_number: int, site_id: str) -> list[NodeAddress]:
        """Return the other nodes that should hold the blend. A standby has old rounds only."""
        is_live = round_number == self._follower.state.newest_closed_round
        return [
            node.address
            for node in self._owners.get_owners(site_id)[: 1 if is_live else None]
            if node.computed_round >= round_number and node.address.name != self._node_name
        ]

    async def _find_blend(self, key: BlendKey) -> Blend:
        if blend := await self.get_stored_blend(key):
            return blend
        if holders := self._list_holders(key.round, key.site_id):
            with contextlib.suppress(UnavailableError):
                fetch_from = functools.partial(self._fetcher.fetch_blend, key)
                return await call_hedged(fetch_from, holders, _OWNER_HEDGE_DELAY_SECONDS)
        return await self._compute_blend(key)

    async def _compute_blend(self, key: BlendKey) -> Blend:
        job = self._scheduler.start_newest_job()
        if job is not None and job.round == key.round:
            return await job.request_blend(key.site_id)
        return await self._recomputer.get_blend(key.round, key.site_id)

    async def read_blends(self, keys: list[BlendKey]) -> list[Blend | None]:
        """Answer another node, which may have finished its own sites slightly earlier."""
        job = self._scheduler.get_live_job()
        if job and any(key.round == job.round and key.site_id not in job.blends for key in keys):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_LATE_OWNER_TIMEOUT_SECONDS):
                    await job.wait_for_assigned_sites()
        return [await self.get_stored_blend(key) for key in keys]

    async def get_stored_blend(self, key: BlendKey) -> Blend | None:
        """Return the blend if this node need not compute it."""
        job = self._scheduler.get_live_job()
        if job is not None and job.round == key.round:
            return job.blends.get(key.site_id)
        for job in self._scheduler.list_retired_jobs():
            if job.round == key.round:
                self._retired_use_time = time.monotonic()
                return job.blends.get(key.site_id)
        if key.round == self._follower.state.newest_closed_round:
            return None
        return await self._cache.get_blend(key.site_id, key.round)

    async def cache_blends(self, blends: list[Blend]) -> None:
        await self._cache.put_blends(blends)

    async def cache_absent_site_blends(self) -> None:
        """Give the owners the earlier rounds' blends of sites that have uploaded nothing since."""
        jobs = self._scheduler.list_retired_jobs()
        for job in jobs:
            is_in_use = time.monotonic() - self._retired_use_time < _RETIRED_IDLE_SECONDS
            if job is not jobs[-1] or (
                self._scheduler.computed_round > job.round and not is_in_use
            ):
                await self._cache_job_blends(job)

    async def _cache_job_blends(self, job: RoundJob) -> None:
        state = self._follower.state
        blends_by_node: dict[NodeAddress, list[Blend]] = collections.defaultdict(list)
        async for blends in iterate_batches(list(job.blends.values()), _BLENDS_PER_STEP):
            for blend in blends:
                if state.latest_rounds.get(blend.site_id) == job.round:
                    for node in self._owners.get_owners(blend.site_id):
                        blends_by_node[node.address].append(blend)
        await asyncio.gather(*(self._send_blends(*item) for item in blends_by_node.items()))
        self._scheduler.release_retired_job(job)
        await self._cache.delete_below(state.oldest_upload_round)

    async def _send_blends(self, address: NodeAddress, blends: list[Blend]) -> None:
        with contextlib.suppress(ProblemError):
            for start in range(0, len(blends), _BLENDS_PER_MESSAGE):
                batch = blends[start : start + _BLENDS_PER_MESSAGE]
                await self._client.call(
                    address, "cache-blends", batch, type(None), _CACHE_TIMEOUT_SECONDS
                )
