"""Enrolls a device with a join token, and keeps the site's own token in its state directory.

Invariant: the secret is on disk before any request carries it. See journal/join-tokens.md.
"""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Literal, NamedTuple, TypeVar

import msgspec

from protoblend.protocol.errors import ErrorCode
from protoblend.protocol.joins import JoinRequest
from protoblend.protocol.tokens import format_site_token
from protoblend.runtime.files import write_file
from protoblend.site.client.asynchronous import AsyncSiteClient
from protoblend.site.client.tokens import TokenSource, read_token
from protoblend.site.errors import AuthenticationError, RequestRefusedError, StateError

_Result = TypeVar("_Result")

IDENTITY_FILE = "identity.json"

_logger = logging.getLogger("protoblend.site")


class JoinToken(NamedTuple):
    """Pass it as the `token` of a `Site`. `source` is the join token, or a function for it."""

    source: TokenSource


class Identity(JoinRequest, kw_only=True, omit_defaults=False):
    format_version: Literal[1] = 1
    site_id: str


class Joiner:
    """A `TokenSource`: it returns the site's own token or, during a join, the join token.

    A token from `find_issued_token`, which an admin has issued, wins over the device's own.
    """

    def __init__(
        self,
        site_id: str,
        join_token: JoinToken,
        directory: Path,
        find_issued_token: Callable[[], str | None] = lambda: None,
    ) -> None:
        self._find_issued_token = find_issued_token
        self._site_id = site_id
        self._join_token = join_token
        self._path = directory / IDENTITY_FILE
        self._identity = self._read_identity() or Identity(secrets.token_hex(32), site_id=site_id)
        self._lock = asyncio.Lock()
        self._is_joining = False

    def __call__(self) -> str:
        identity = self._identity
        if not self._is_joining and (issued_token := self._find_issued_token()) is not None:
            return issued_token
        if self._is_joining or not identity.generation:
            return read_token(self._join_token.source)
        token = format_site_token(self._site_id, identity.generation, identity.secret.encode())
        return token.decode()

    async def run_call(
        self, client: AsyncSiteClient, call: Callable[[float], Awaitable[_Result]], deadline: float
    ) -> _Result:
        """Join first if necessary, and again if the cluster does not know the site's token.

        `call` gets the seconds until the monotonic `deadline`.
        """
        if self._has_issued_token():
            return await call(deadline - time.monotonic())
        if not self._identity.generation:
            await self._join_cluster(client, deadline)
        try:
            return await call(deadline - time.monotonic())
        except AuthenticationError as error:
            try:
                await self._join_cluster(client, deadline)
            except RequestRefusedError as refusal:
                error.detail += f"; joining again failed: {refusal.detail}"
                raise error from None
        return await call(deadline - time.monotonic())

    def _has_issued_token(self) -> bool:
        try:
            return self._find_issued_token() is not None
        except (OSError, ValueError):
            # The request reports the cause.
            return True

    async def _join_cluster(self, client: AsyncSiteClient, deadline: float) -> None:
        async with self._lock:
            # The directory may have been mounted since the start.
            self._identity = identity = self._read_identity() or self._identity
            if not identity.generation:
                await asyncio.to_thread(self._save_identity)
            self._is_joining = True
            try:
                request = JoinRequest(identity.secret, identity.generation)
                generation = await client.join_cluster(request, deadline - time.monotonic())
            except RequestRefusedError as error:
                if error.code == ErrorCode.NOT_FOUND:
                    error.detail = "a join token needs release 0.4.0 on every node; upgrade them"
                raise
            finally:
                self._is_joining = False
            self._identity = msgspec.structs.replace(identity, generation=generation)
            _logger.info("joined the cluster as %s", self._site_id)
            # Without this write, the next start gets the generation from a repeated request.
            with contextlib.suppress(StateError):
                await asyncio.to_thread(self._save_identity)

    def _read_identity(self) -> Identity | None:
        """Return None unless the file is this site's. Raises `StateError` if it is unreadable."""
        try:
            identity = msgspec.json.decode(self._path.read_bytes(), type=Identity)
        except FileNotFoundError:
            return None
        except OSError as error:
            raise StateError(f"cannot read the site's token: {error}") from error
        except ValueError as error:
            _logger.error("%s is damaged, so the device joins anew: %s", self._path, error)
            return None
        return identity if identity.site_id == self._site_id else None

    def _save_identity(self) -> None:
        try:
            write_file(self._path, msgspec.json.encode(self._identity))
        except OSError as error:
            raise StateError(f"cannot save the site's token, so it cannot join: {error}") from error
