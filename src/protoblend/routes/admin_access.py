"""Admin routes for operators, secrets and the audit log."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

from aiohttp import web
from cryptography import x509
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding

from protoblend.config.generations import get_generations, read_generations
from protoblend.config.node import ConfigError, NodeBundle
from protoblend.config.tls import NodeTls
from protoblend.control.archive.checkpointer import Checkpointer
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.commands import RecordAudit, RecordKeys
from protoblend.control.state.key_record import KeyRecord, format_exclusions
from protoblend.protocol.admin import (
    AuditEntry,
    CertificateChange,
    KeyReservation,
    NewOperator,
    NodeKeys,
    NodeKeyState,
    OperatorSummary,
    OperatorToken,
)
from protoblend.protocol.certificates import compute_fingerprints
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.tokens import ADMIN_NAME, create_operator_token
from protoblend.routes import context
from protoblend.runtime.tasks import iterate_batches, spawn_task
from protoblend.serving.access.issuer import Issuer
from protoblend.serving.access.node_keys import (
    read_certificates,
    validate_certificate_change,
    validate_keys,
)
from protoblend.serving.http.operations import Operation
from protoblend.storage.key_pairs import (
    change_certificates,
    compute_key_id,
    find_read_only_directory,
    install_keys,
    read_key_id,
)

# By then the supervisor has seen a new generation, and the node is unready until etcd enforces it.
_SUPERVISION_DELAY_SECONDS = 0.2
_KEY_TIMEOUT_SECONDS = 20.0
_AUDIT_BATCH_SIZE = 16


class AccessRoutes:
    def __init__(
        self,
        bundle: NodeBundle,
        tls: NodeTls,
        reload_front_ends: Callable[[], Awaitable[None]],
        follower: LogFollower,
        issuer: Issuer,
        checkpointer: Checkpointer,
    ) -> None:
        self._bundle = bundle
        self._tls = tls
        self._reload_front_ends = reload_front_ends
        self._follower = follower
        self._issuer = issuer
        self._checkpointer = checkpointer
        self._key_lock = asyncio.Lock()

    @Operation("GET /v1/admin/operators", "List the operators", {200: list[OperatorSummary]})
    async def list_operators(self, request: web.Request) -> web.Response:
        summaries = [
            OperatorSummary(name, item.role, item.created_at, item.issued_by, item.known_to)
            for name, item in sorted(self._follower.state.operators.items())
        ]
        return context.create_response(request, summaries or [OperatorSummary(ADMIN_NAME, "admin")])

    @Operation(
        "POST /v1/admin/operators",
        "Add an operator, and get its token",
        {200: OperatorToken},
        request=NewOperator,
        query=context.CHANGE_QUERY,
        errors=context.CHANGE_ERRORS,
    )
    async def add_operator(self, request: web.Request) -> web.Response:
        operator = await context.read_message(request, NewOperator)
        validate_identifier("name", operator.name)
        token = operator.token or create_operator_token()
        audit = context.create_audit_entry(
            request, "operators add", f"{operator.name} ({operator.role})"
        )
        await self._issuer.set_operator(
            request[context.CHANGE], operator.name, operator.role, token, audit, is_new=True
        )
        await context.confirm_addition(self._follower, self._checkpointer)
        return context.create_response(request, OperatorToken(token))

    @Operation(
        "DELETE /v1/admin/operators/{name}",
        "Remove an operator",
        {204: None},
        query=context.CHANGE_QUERY,
        errors=context.CHANGE_ERRORS,
    )
    async def remove_operator(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        audit = context.create_audit_entry(request, "operators remove", name)
        await self._issuer.remove_operator(request[context.CHANGE], name, audit)
        await context.confirm_revocation(self._follower, self._checkpointer)
        return web.Response(status=204)

    @Operation(
        "PUT /v1/admin/secrets/admin",
        "Replace the token of the operator `admin` by the given one",
        {204: None},
        request=OperatorToken,
        query=context.CHANGE_QUERY,
        errors=context.CHANGE_ERRORS,
    )
    async def rotate_admin_token(self, request: web.Request) -> web.Response:
        token = (await context.read_message(request, OperatorToken)).token
        audit = context.create_audit_entry(request, "secrets rotate admin")
        await self._issuer.set_operator(
            request[context.CHANGE], ADMIN_NAME, "admin", token, audit, is_new=False
        )
        await context.confirm_revocation(self._follower, self._checkpointer)
        return web.Response(status=204)

    @Operation(
        "POST /v1/admin/secrets/sites",
        "Derive later site tokens from a new key; earlier tokens stay valid",
        {204: None},
        query=context.CHANGE_QUERY,
        errors=context.CHANGE_ERRORS,
    )
    async def rotate_site_key(self, request: web.Request) -> web.Response:
        audit = context.create_audit_entry(request, "secrets rotate sites")
        await self._issuer.rotate_site_key(request[context.CHANGE], audit)
        await context.confirm_revocation(self._follower, self._checkpointer)
        return web.Response(status=204)

    @Operation(
        "GET /v1/admin/secrets/node",
        "Get this node's certificates, their generation and the cluster's key epoch",
        {200: NodeKeyState},
        needs_quorum=False,
        accepts_ca_signature=True,
    )
    async def get_node_key_state(self, request: web.Request) -> web.Response:
        state = self._follower.current_state if self._follower.failure is None else None
        has_record = state is not None and state.feature_level >= RecordKeys.feature_level
        record = state.key_record if state and has_record else KeyRecord()
        generations = read_generations(self._bundle)
        read_only_directory = find_read_only_directory(self._bundle)
        key_state = NodeKeyState(
            self._bundle.config.node.name,
            generations.required,
            state.feature_level if state else None,
            list(filter(None, generations.admitted)),
            read_key_id(self._bundle),
            str(read_only_directory) if read_only_directory else None,
            read_certificates(self._bundle, self._bundle.config.files.node_certificate),
            read_certificates(self._bundle, self._bundle.config.files.server_certificate),
            record.epoch if has_record else None,
            record.replaced_fingerprints,
            record.withdrawn_fingerprints,
        )
        return context.create_response(request, key_state)

    @Operation(
        "PUT /v1/admin/secrets/epoch",
        "Reserve a later start time for the certificates of a rotation, and record its withdrawals",
        {204: None},
        request=KeyReservation,
        query=context.CHANGE_QUERY,
        errors=context.CHANGE_ERRORS,
    )
    async def reserve_start_time(self, request: web.Request) -> web.Response:
        reservation = await context.read_message(request, KeyReservation)
        if (start_time := reservation.start_time) > time.time():
            detail = f"start_time is {start_time}, which this node's clock has not reached"
            raise ProblemError(ErrorCode.INVALID_PARAMETER, detail)
        command = RecordKeys(
            start_time=start_time, withdrawn_fingerprints=reservation.withdrawn_fingerprints
        )
        await self._issuer.committer.commit_change(
            request[context.CHANGE], lambda _: (command, None)
        )
        return web.Response(status=204)

    @Operation(
        "PUT /v1/admin/certificates",
        "Replace this node's certificates, with a signature of the cluster's CA",
        {204: None},
        request=CertificateChange,
        errors=(ErrorCode.CHANGE_REFUSED,),
        needs_quorum=False,
    )
    async def change_certificates(self, request: web.Request) -> web.Response:
        """Needs no quorum, because nodes with expired node certificates have none."""
        change = await context.read_message(request, CertificateChange)

        async def replace_certificates() -> None:
            validate_certificate_change(self._bundle, change)
            action = "certificates install" if change.server_key else "certificates renew"
            detail = self._bundle.config.node.name
            if change.server_key:
                # A restore tells by it whether a replaced certificate was installed again.
                leaf = x509.load_pem_x509_certificate(change.server_certificate.encode())
                detail += f" {leaf.fingerprint(SHA256()).hex()}"
            audit = context.create_audit_entry(request, action, detail)
            with contextlib.suppress(ProblemError):
                if (
                    change.server_key
                    and self._follower.state.feature_level >= RecordKeys.feature_level
                ):
                    replaced = self._list_replaced_fingerprints(change.server_certificate)
                    await self._follower.submit(
                        RecordKeys(replaced_fingerprints=replaced, audit=audit)
                    )
                else:
                    await self._follower.submit(RecordAudit(audit=audit))
            await asyncio.to_thread(change_certificates, self._bundle, change)

        return await self._change_files(replace_certificates)

    def _list_replaced_fingerprints(self, new_chain: str) -> list[str]:
        old_chain = read_certificates(self._bundle, self._bundle.config.files.server_certificate)
        leaves = (x509.load_pem_x509_certificate(text.encode()) for text in (old_chain, new_chain))
        old, new = (compute_fingerprints(leaf.public_bytes(Encoding.DER)) for leaf in leaves)
        return sorted(old - new)

    @Operation(
        "PUT /v1/admin/secrets/node",
        "Replace this node's keys by newer ones from the cluster's CA",
        {204: None},
        request=NodeKeys,
        query=("key_id", "removed_names"),
        errors=(ErrorCode.CHANGE_REFUSED,),
        needs_quorum=False,
        accepts_ca_signature=True,
    )
    async def set_node_keys(self, request: web.Request) -> web.Response:
        """Needs no quorum, because a node with outdated keys cannot reach the commit log."""
        keys = await context.read_message(request, NodeKeys)
        return await self._change_files(lambda: self._install_keys(request, keys))

    async def _change_files(self, write_files: Callable[[], Awaitable[None]]) -> web.Response:
        """Return once the node and its front ends use the files."""
        try:
            async with asyncio.timeout(_KEY_TIMEOUT_SECONDS):
                await self._key_lock.acquire()
                await asyncio.shield(spawn_task(self._write_and_reload(write_files)))
        except TimeoutError:
            raise UnavailableError(
                f"node {self._bundle.config.node.name} did not install the keys within "
                f"{_KEY_TIMEOUT_SECONDS:g} s, and may still do so; check its disk"
            ) from None
        return web.Response(status=204)

    async def _write_and_reload(self, write_files: Callable[[], Awaitable[None]]) -> None:
        """Releases `_key_lock`. It outlives its request, because a write cannot be cancelled."""
        try:
            await write_files()
            self._tls.reload_changed_files()
        except (OSError, ConfigError) as error:
            detail = f"node {self._bundle.config.node.name} cannot write its bundle: {error}"
            raise ProblemError(ErrorCode.CHANGE_REFUSED, detail) from None
        finally:
            self._key_lock.release()
        await asyncio.gather(self._reload_front_ends(), asyncio.sleep(_SUPERVISION_DELAY_SECONDS))

    async def _install_keys(self, request: web.Request, keys: NodeKeys) -> None:
        validate_keys(self._bundle, keys)
        expected_ids = request.query.get("key_id"), compute_key_id(keys.node.certificate)
        if "key_id" in request.query and read_key_id(self._bundle) not in expected_ids:
            raise ProblemError(
                ErrorCode.CHANGE_REFUSED,
                f"another rotation has replaced the keys of {self._bundle.config.node.name}; "
                "repeat this one unless the other succeeds",
            )
        chain = x509.load_pem_x509_certificates(keys.node.certificate.encode())
        removed_names = request.query.get("removed_names", "").split()
        for name in removed_names:
            validate_identifier("removed_names", name)
        detail = f"{self._bundle.config.node.name}, certificate {chain[0].serial_number:x}"
        is_interim = get_generations(chain).is_rotating
        # A node of release 0.3.1 reads both endings.
        detail += " (interim)" if is_interim else format_exclusions(removed_names)
        audit = context.create_audit_entry(request, "secrets rotate nodes", detail)
        # The entry precedes the installation, which restarts the etcd member. If that fails, the
        # node's interim certificate shows it.
        with contextlib.suppress(ProblemError):
            if is_interim or self._follower.state.feature_level < RecordKeys.feature_level:
                await self._follower.submit(RecordAudit(audit=audit))
            else:
                command = RecordKeys(refused_node_names=removed_names, audit=audit)
                await self._follower.submit(command)
        await asyncio.to_thread(install_keys, self._bundle, keys)

    @Operation("GET /v1/admin/audit", "List who changed what and when", {200: list[AuditEntry]})
    async def list_audit_entries(self, request: web.Request) -> web.StreamResponse:
        batches = iterate_batches(self._follower.state.audit_log.copy(), _AUDIT_BATCH_SIZE)
        entries = ([record.decode_entry() for record in batch] async for batch in batches)
        return await context.send_list(request, entries)
