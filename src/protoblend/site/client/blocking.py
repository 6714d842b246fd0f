"""The blocking client: `AsyncSiteClient` on an event loop in a background thread."""

import asyncio
import functools
import os
import threading
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future
from os import PathLike
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from protoblend.protocol.blends import Blend
from protoblend.protocol.messages import Receipt
from protoblend.protocol.uploads import Upload
from protoblend.site.client.asynchronous import (
    DEFAULT_TIMEOUT_SECONDS,
    AsyncSiteClient,
)
from protoblend.site.client.outcomes import RoundResult
from protoblend.site.client.tls import CertificateAuthority
from protoblend.site.client.tokens import TokenSource
from protoblend.site.client.transport import Observer
from protoblend.site.client.uploading import UploadSource
from protoblend.site.errors import validate_process

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_BlockingSource = Upload | Callable[[], Upload]


class BackgroundLoop:
    """Runs coroutines for blocking callers, including callers inside another event loop."""

    def __init__(self) -> None:
        # A forked process has the loop and its sockets, but not its thread.
        self._process_id = os.getpid()
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def submit(self, coroutine: Coroutine[Any, Any, _Result]) -> Future[_Result]:
        if self._loop.is_closed() or self._process_id != os.getpid():
            coroutine.close()
            validate_process(self._process_id, "the client")
            raise ValueError("the client is closed")
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def run(self, coroutine: Coroutine[Any, Any, _Result]) -> _Result:
        if threading.current_thread() is self._thread:
            coroutine.close()
            raise RuntimeError("a token function or an observer cannot wait for its own client")
        future = self.submit(coroutine)
        try:
            return future.result()
        finally:
            # After KeyboardInterrupt, the coroutine must not go on by itself.
            future.cancel()

    def close(self, client: AsyncSiteClient) -> None:
        """Cancel every call, close `client` and stop the thread."""
        if not self._loop.is_closed() and self._process_id == os.getpid():
            self.run(self._shut_down(client))
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    async def _shut_down(self, client: AsyncSiteClient) -> None:
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await client.close()
        await self._loop.shutdown_default_executor()


def _make_blocking(
    method: Callable[Concatenate[AsyncSiteClient, _Parameters], Coroutine[Any, Any, _Result]],
) -> Callable[Concatenate["SiteClient", _Parameters], _Result]:
    def call_method(
        self: "SiteClient", /, *args: _Parameters.args, **kwargs: _Parameters.kwargs
    ) -> _Result:
        return self._loop.run(method(self._client, *args, **kwargs))

    functools.update_wrapper(call_method, method)
    return call_method


def _convert_source(upload: _BlockingSource) -> UploadSource:
    """On the loop's thread, a function would block the timeout and every other call."""
    return functools.partial(asyncio.to_thread, upload) if callable(upload) else upload


class SiteClient:
    """`AsyncSiteClient` with blocking methods, which any thread may call."""

    def __init__(
        self,
        site_id: str,
        token: TokenSource,
        urls: str | Sequence[str],
        *,
        ca: CertificateAuthority,
        state_path: str | PathLike[str] | None,
        observer: Observer | None = None,
        proxy: str | None = None,
        sends_deltas: bool = False,
    ) -> None:
        self.site_id = site_id
        self._client = AsyncSiteClient(
            site_id,
            token,
            urls,
            ca=ca,
            state_path=state_path,
            observer=observer,
            proxy=proxy,
            sends_deltas=sends_deltas,
        )
        self._loop = BackgroundLoop()

    get_current_round = _make_blocking(AsyncSiteClient.get_current_round)
    flush_outbox = _make_blocking(AsyncSiteClient.flush_outbox)
    fetch_blend = _make_blocking(AsyncSiteClient.fetch_blend)
    wait_for_blend = _make_blocking(AsyncSiteClient.wait_for_blend)
    disconnect = _make_blocking(AsyncSiteClient.disconnect)

    def send_upload(
        self, upload: _BlockingSource, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> Receipt:
        """Like `AsyncSiteClient.send_upload`. A function may call the client's other methods."""
        return self._loop.run(self._client.send_upload(_convert_source(upload), timeout_seconds))

    def run_round(
        self, upload: _BlockingSource, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> RoundResult:
        """Send `upload` within `timeout_seconds`, then wait for its round's blend."""
        return self._loop.run(self._client.run_round(_convert_source(upload), timeout_seconds))

    @property
    def last_blend(self) -> Blend | None:
        return self._client.last_blend

    @property
    def last_receipt(self) -> Receipt | None:
        return self._client.last_receipt

    def close(self) -> None:
        self._loop.close(self._client)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
