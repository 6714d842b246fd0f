"""How a site takes part in rounds. No blend, however late or damaged, stops its uploads."""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from protoblend.protocol.blends import Blend, request_compact_blend
from protoblend.protocol.limits import MAX_TAG_COUNT
from protoblend.protocol.messages import Receipt
from protoblend.protocol.score_updates import keep_published_scores
from protoblend.protocol.site_health import format_agent_tag
from protoblend.protocol.site_settings import SiteConfiguration
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.protocol.uploads import (
    AGENT_TAG,
    MODE_TAG,
    REQUESTS_TAG,
    STATUS_TAG,
    Upload,
    create_upload,
)
from protoblend.site.client.asynchronous import (
    BLEND_TIMEOUT_SECONDS,
    DEFAULT_TIMEOUT_SECONDS,
    AsyncSiteClient,
)
from protoblend.site.client.outcomes import RoundResult
from protoblend.site.client.tokens import TokenSource, read_token
from protoblend.site.errors import AuthenticationError, ClusterUnavailableError, SiteError
from protoblend.site.joining import Joiner
from protoblend.site.options import SiteOptions
from protoblend.site.state.saved_model import SavedModel
from protoblend.site.upload_budget import defer_minor_changes
from protoblend.version import __version__

_Result = TypeVar("_Result")

NO_DATA_STATUS = "no_data"
# After a failure that needs an operator, such as a revoked token.
ERROR_DELAY_SECONDS = 60.0
MISSED_BLEND_TIMEOUT_SECONDS = 5.0
_POLL_INTERVAL_SECONDS = 1.0
_SETTINGS_TIMEOUT_SECONDS = 5.0
# A background upload reads older settings again.
_MAX_SETTINGS_AGE_SECONDS = 1.0
# Half of the default round. In a longer window for its upload, a site checks the open round.
_MAX_UNCHECKED_WINDOW_SECONDS, _CHECK_INTERVAL_SECONDS = 300.0, 30.0

_logger = logging.getLogger("protoblend.site")


class RoundRunner:
    """`client` hands each blend to its storage, so no method here needs to apply one."""

    def __init__(
        self,
        client: AsyncSiteClient,
        token: TokenSource,
        state: SavedModel,
        start_options: SiteOptions,
    ) -> None:
        self._client = client
        self._token = token
        self._state = state
        self._start_options = start_options
        with state.change_store() as store:
            self.options = start_options.apply_settings(store, store.settings.central)
        if state.settings.node_urls:
            client.ranking.import_urls(*state.settings.node_urls)
        # For each definition's key, the `_definitions_version` at which the cluster confirmed it.
        self._confirmations: dict[str, object] = {}
        # Whether the cluster stores space definitions.
        self._has_definitions = True
        self._may_have_missed_blend = True
        self.is_sensor_silent = False

    async def fetch_blend(self, timeout_seconds: float) -> Blend | None:
        return await self._run_call(self._fetch_blend, timeout_seconds)

    async def _fetch_blend(self, timeout_seconds: float) -> Blend | None:
        """The first call also reads the settings, because the caller is about to count."""
        deadline = time.monotonic() + timeout_seconds
        blend, receipt = await self._client.fetch_blend(timeout_seconds), self._client.last_receipt
        if receipt is None or (blend and blend.round >= receipt.round):
            self._may_have_missed_blend = False
        if self._client.schedule.configuration is None:
            # A concurrent request would need a second connection.
            await self._fetch_settings(deadline - time.monotonic())
        return blend

    async def _fetch_settings(self, timeout_seconds: float) -> None:
        """After a failure, the site keeps the settings that it has."""
        with contextlib.suppress(SiteError):
            await self._client.get_current_round(min(timeout_seconds, _SETTINGS_TIMEOUT_SECONDS))

    async def send_upload(self, timeout_seconds: float, *, is_periodic: bool = False) -> Receipt:
        return await self._run_call(
            lambda seconds: self._send_upload(seconds, is_periodic), timeout_seconds
        )

    async def _send_upload(self, timeout_seconds: float, is_periodic: bool) -> Receipt:
        self._may_have_missed_blend = True
        deadline = time.monotonic() + timeout_seconds
        if not is_periodic and self._client.schedule.is_round_open:
            # Otherwise the upload itself reads the open round, and with it the settings.
            await self._fetch_settings(timeout_seconds / 2)
        while True:
            version = self._definitions_version
            await self._confirm_space(deadline)
            receipt = await self._client.send_upload(
                lambda: self._build_upload(is_periodic), deadline - time.monotonic()
            )
            if version == self._definitions_version:
                return receipt

    async def run_round(self, timeout_seconds: float) -> RoundResult:
        await self._fetch_missed_blend(timeout_seconds)
        return RoundResult(await self.send_upload(timeout_seconds), await self._wait_for_blend())

    async def run_rounds(self) -> None:
        """Upload in every round until cancelled."""
        async with asyncio.TaskGroup() as polls:
            while True:
                token = self._read_token()
                try:
                    await self._fetch_missed_blend(DEFAULT_TIMEOUT_SECONDS)
                    receipt = await self.send_upload(DEFAULT_TIMEOUT_SECONDS, is_periodic=True)
                    poll = polls.create_task(self._receive_blend())
                    await self._wait_for_upload_time(receipt.round, poll)
                except Exception as error:
                    log_failure(error)
                    if not isinstance(error, ClusterUnavailableError):
                        await self._wait_for_new_token(token)

    async def _run_call(
        self, call: Callable[[float], Awaitable[_Result]], timeout_seconds: float
    ) -> _Result:
        """Pass `call` what a join leaves of the timeout, and apply what the nodes have answered."""
        deadline = time.monotonic() + timeout_seconds
        try:
            if isinstance(self._token, Joiner):
                return await self._token.run_call(self._client, call, deadline)
            return await call(timeout_seconds)
        except AuthenticationError:
            # A withdrawal releases the site's unshared definitions.
            self._confirmations.clear()
            raise
        finally:
            self._apply_configuration()

    def _apply_configuration(self) -> None:
        configuration, saved = self._client.schedule.configuration, self._state.settings
        # The next save includes them.
        saved.node_urls = self._client.ranking.export_urls()
        if configuration and configuration.settings != saved.central:
            with self._state.change_store() as store, self._state.lock_model() as model:
                self.options = self._start_options.apply_settings(store, configuration.settings)
                model.fit()
            _logger.info("new settings: tags %r, mode %s, capacity %s", *self.options)

    @property
    def _definitions_version(self) -> tuple[int, int, tuple[str, ...]]:
        """Changes after a restore, which can lose definitions, and when an admin replaces one."""
        schedule = self._client.schedule
        known = schedule.configuration or SiteConfiguration()
        return schedule.restore_count, known.definition_revision, known.requested_definitions

    async def _confirm_space(self, deadline: float) -> None:
        while proposal := self._find_unconfirmed_definition():
            version = self._definitions_version
            response = await self._client.define_space(proposal, deadline - time.monotonic())
            self._has_definitions = response is not None
            if response is None:
                return
            await asyncio.to_thread(self._state.set_definition, proposal.key, response.value)
            self._confirmations[proposal.key] = version

    def _find_unconfirmed_definition(self) -> SpaceDefinition | None:
        *_, requested_keys = version = self._definitions_version
        for definition in self._state.list_definitions(requested_keys):
            if self._confirmations.get(definition.key) != version:
                return definition
        return None

    def _build_upload(self, is_periodic: bool) -> Upload:
        self._apply_configuration()
        upload = self._state.build_upload(self.options.tags)
        if self._has_definitions and self._find_unconfirmed_definition():
            # The features have changed since `_confirm_space`, or the definitions may have.
            return create_upload(upload.space, [], [], [], upload.tags)
        upload = keep_published_scores(upload, self._state.comparable_upload)
        if is_periodic and not self._state.has_unsent_corrections:
            upload = defer_minor_changes(upload, self._state.comparable_upload)
        if self.is_sensor_silent:
            tags = dict.fromkeys({MODE_TAG, STATUS_TAG} & upload.tags.keys(), NO_DATA_STATUS)
            upload = msgspec.structs.replace(upload, tags=upload.tags | tags)
        if self._client.schedule.has_conflicting_upload:
            upload = msgspec.structs.replace(upload, tags=upload.tags | {MODE_TAG: "duplicate"})
        upload = request_compact_blend(upload, self._client.last_blend)
        reports = [(AGENT_TAG, format_agent_tag(__version__, self._state.settings.central))]
        if count := self._state.count_open_requests():
            reports.append((REQUESTS_TAG, str(count)))
        tags = upload.tags | dict(reports[: MAX_TAG_COUNT - len(upload.tags)])
        return msgspec.structs.replace(upload, tags=dict(sorted(tags.items())))

    async def _fetch_missed_blend(self, timeout_seconds: float) -> None:
        if self._may_have_missed_blend:
            # Offline, this raises, and the blend is fetched once the site is online again.
            current = await self._run_call(self._client.get_current_round, timeout_seconds)
            limit_seconds = max(_POLL_INTERVAL_SECONDS, current.seconds_until_close / 2)
            try:
                await self._client.fetch_blend(min(MISSED_BLEND_TIMEOUT_SECONDS, limit_seconds))
            except SiteError as error:
                _logger.warning("going on without the last round's blend: %s", error)

    async def _wait_for_blend(self) -> Blend:
        blend = await self._client.wait_for_blend()
        self._may_have_missed_blend = False
        return blend

    async def _receive_blend(self) -> None:
        try:
            log_blend(await self._wait_for_blend())
        except Exception as error:
            log_failure(error)

    async def _wait_for_upload_time(self, round_number: int, poll: asyncio.Task[None]) -> None:
        """Return at a random time in a later round, even if `poll` is still running."""
        schedule = self._client.schedule
        # Beside the poll, a request needs another connection, and a late blend means busy nodes.
        delay_seconds = min(BLEND_TIMEOUT_SECONDS, schedule.round_seconds / 2)
        await asyncio.wait([poll], timeout=schedule.seconds_until_close + delay_seconds)
        while True:
            delay_seconds, window_seconds = schedule.get_request_window()
            await asyncio.sleep(delay_seconds + random.uniform(0, window_seconds))
            current = await self._run_call(self._client.get_current_round, DEFAULT_TIMEOUT_SECONDS)
            if current.round != round_number or poll.done():
                break
            await asyncio.wait([poll], timeout=current.seconds_until_close + _POLL_INTERVAL_SECONDS)
        # In a large fleet, the window has already spread the uploads, so one request is enough.
        window_seconds = max(0, current.seconds_until_close / 2 - window_seconds)
        delay_seconds = random.uniform(0, window_seconds)
        if window_seconds > _MAX_UNCHECKED_WINDOW_SECONDS:
            await self._sleep_within_round(current.round, delay_seconds)
        else:
            await asyncio.sleep(delay_seconds)
        if delay_seconds > _MAX_SETTINGS_AGE_SECONDS:
            await self._fetch_settings(schedule.seconds_until_close / 2)

    async def _sleep_within_round(self, round_number: int, delay_seconds: float) -> None:
        """Return early if an operator closes that round, or moves its close forward."""
        schedule, end_time = self._client.schedule, time.monotonic() + delay_seconds
        while end_time - time.monotonic() > (
            interval_seconds := max(_CHECK_INTERVAL_SECONDS, schedule.get_request_window()[1])
        ):
            await asyncio.sleep(interval_seconds)
            current = await self._run_call(self._client.get_current_round, DEFAULT_TIMEOUT_SECONDS)
            if current.round != round_number:
                return
            end_time = min(end_time, time.monotonic() + current.seconds_until_close / 2)
        await asyncio.sleep(end_time - time.monotonic())

    async def _wait_for_new_token(self, previous_token: str | None) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ERROR_DELAY_SECONDS):
                while self._read_token() == previous_token:
                    await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    def _read_token(self) -> str | None:
        try:
            return read_token(self._token)
        except AuthenticationError:
            return None


def log_blend(blend: Blend) -> None:
    _logger.info("round %d: blend with %d classes", blend.round, len(blend.classes))


def log_failure(error: Exception) -> None:
    if isinstance(error, ClusterUnavailableError):
        _logger.warning("offline, counting with the saved model: %s", error)
    else:
        _logger.error("round failed: %s", error, exc_info=not isinstance(error, SiteError))
