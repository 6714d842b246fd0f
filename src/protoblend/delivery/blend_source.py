"""Gets a blend from the cheapest source: a board, the cache, its owner or a computation."""

import asyncio
import collections
import contextlib
import functools
import time

import msgspec
import numpy as np

from protoblend.delivery.blend_fetcher import BlendFetcher, BlendKey
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.replication.node_client import NodeClient
from protoblend.rounds.job import RoundJob
from protoblend.rounds.recomputer import BlendRecomputer
from protoblend.rounds.scheduler import Scheduler
from protoblend.rounds.state_copy import StateCopy
from protoblend.runtime.hedging import call_hedged
from protoblend.runtime.tasks import iterate_batches, spawn_task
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
        copy: StateCopy,
        scheduler: Scheduler,
        recomputer: BlendRecomputer,
        cache: AsyncBlendCache,
        client: NodeClient,
    ) -> None:
        self._node_name = node_name
        self._copy = copy
        self._scheduler = scheduler
        self._recomputer = recomputer
        self._owners = copy.owners
        self._cache = cache
        self._client = client
        self._fetcher = BlendFetcher(client)
        self._retired_use_time = -_RETIRED_IDLE_SECONDS

    def request_blends(self, round_number: int, site_ids: list[str]) -> None:
        """Bring the blends of waiting sites onto the round's board, if that is still open."""
        job = self._scheduler.find_job(round_number)
        if job is None or job.board is None or job.task.done():
            return
        groups: dict[str, list[str]] = collections.defaultdict(list)
        for site_id in job.select_missing(site_ids):
            groups[self._owners.get_owner_name(site_id) or self._node_name].append(site_id)
        job.request_blends(groups.pop(self._node_name, []))
        for owner_name, group in groups.items():
            spawn_task(self._fetch_blends(job, owner_name, group))

    async def _fetch_blends(self, job: RoundJob, owner_name: str, site_ids: list[str]) -> None:
        """Nodes finish their own sites at about the same time, and a transfer is then cheapest."""

        def is_owner_busy() -> bool:
            owner = self._owners.serving_nodes.get(owner_name)
            return owner is not None and owner.computed_round < job.round and not job.task.done()

        with job.keep_running():
            try:
                # The job of a node whose kernel fails never finishes.
                while is_owner_busy() and self._node_name not in self._owners.serving_nodes:
                    await asyncio.sleep(_OWNER_POLL_INTERVAL_SECONDS)
                if is_owner_busy():
                    await job.wait_for_assigned_sites()
                if owner := self._owners.serving_nodes.get(owner_name):
                    keys = (BlendKey(job.round, site) for site in job.select_missing(site_ids))
                    fetches = [self._fetcher.request_blend(key, owner.address) for key in keys]
                    async for batch in iterate_batches(fetches, _BLENDS_PER_MESSAGE):
                        job.publish_blends([blend for fetch in batch if (blend := await fetch)])
            finally:
                # The polls on the board of a job that has ended are checked again.
                if not job.task.done():
                    job.request_blends(site_ids)

    def _list_holders(self, round_number: int, site_id: str) -> list[NodeAddress]:
        """Return the other nodes that should hold the blend. A standby has old rounds only."""
        is_live = round_number == self._copy.state.newest_closed_round
        return [
            node.address
            for node in self._owners.get_owners(site_id)[: 1 if is_live else None]
            if node.computed_round >= round_number and node.address.name != self._node_name
        ]

    async def find_blend(self, key: BlendKey) -> Blend:
        """The site must have taken part in that closed round. Raises `ProblemError`."""
        if blend := await self.get_stored_blend(key):
            return blend
        # A front end that cannot open the board must not cause a second computation of the round.
        job, owner_name = self._scheduler.get_live_job(), self._owners.get_owner_name(key.site_id)
        if job and job.round == key.round and owner_name == self._node_name:
            await job.wait_for_assigned_sites()
            if blend := await self.get_stored_blend(key):
                return blend
        if holders := self._list_holders(key.round, key.site_id):
            with contextlib.suppress(UnavailableError):
                fetch_from = functools.partial(self._fetcher.fetch_blend, key)
                return await call_hedged(fetch_from, holders, _OWNER_HEDGE_DELAY_SECONDS)
        return await self._recomputer.get_blend(key.round, key.site_id)

    async def read_blends(self, keys: list[BlendKey]) -> list[Blend | msgspec.Raw | None]:
        """Answer another node, which may have finished its own sites slightly earlier."""
        job = self._scheduler.get_live_job()
        if job and any(key.round == job.round for key in keys):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_LATE_OWNER_TIMEOUT_SECONDS):
                    await job.wait_for_assigned_sites()
        if not (job and job.board and all(key.round == job.round for key in keys)):
            return [await self.get_stored_blend(key) for key in keys]
        rows = job.board.find_rows([key.site_id for key in keys])
        rows[rows >= 0] = np.where(job.board.mark_published(rows[rows >= 0]), rows[rows >= 0], -1)
        read_blend = job.board.read_encoded_blend
        return [None if row < 0 else msgspec.Raw(read_blend(row)) for row in rows.tolist()]

    async def get_stored_blend(self, key: BlendKey) -> Blend | None:
        """Return the blend if this node need not compute it."""
        if job := self._scheduler.find_job(key.round):
            if job is not self._scheduler.get_live_job():
                self._retired_use_time = time.monotonic()
            return job.board.find_blend(key.site_id) if job.board else None
        if key.round == self._copy.state.newest_closed_round:
            return None
        return await self._cache.get_blend(key.site_id, key.round)

    async def cache_blends(self, blends: list[Blend]) -> None:
        await self._cache.put_blends(blends)

    async def cache_absent_site_blends(self) -> None:
        """Give the owners the earlier rounds' blends of sites that have uploaded nothing since."""
        jobs = self._scheduler.list_retired_jobs()
        for job in jobs:
            is_in_use = time.monotonic() - self._retired_use_time < _RETIRED_IDLE_SECONDS
            is_superseded = self._scheduler.computed_round > job.round and not is_in_use
            if job.task.done() and (job is not jobs[-1] or is_superseded):
                await self._cache_job_blends(job)

    async def _cache_job_blends(self, job: RoundJob) -> None:
        state = self._copy.state
        blends_by_node: dict[NodeAddress, list[Blend]] = collections.defaultdict(list)
        if board := job.board:
            async for rows in iterate_batches(board.list_published_rows(), _BLENDS_PER_STEP):
                for row, site_id in zip(rows, board.list_site_ids(np.array(rows)), strict=True):
                    if state.latest_rounds.get(site_id) == job.round:
                        blend = board.read_blend(row)
                        for node in self._owners.get_owners(site_id):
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
