"""Checks the keys that an admin sends to this node, and the certificates of other nodes."""

import time

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key
from cryptography.x509.oid import NameOID

from protoblend.config.ca_signatures import is_certificate_change_signed
from protoblend.config.generations import get_key_order
from protoblend.config.node import NodeBundle
from protoblend.config.tls import NodeTls
from protoblend.protocol.admin import CertificateChange, NodeKeys
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.storage.key_pairs import read_key_id


def validate_keys(bundle: NodeBundle, keys: NodeKeys) -> None:
    """Raise `ProblemError` unless the CA issued `keys` for this node, after its present ones.

    So the admin token alone cannot return a node to an earlier generation.
    """
    files = bundle.config.files
    ca_path = bundle.resolve_path(files.ca_certificate)
    authority = x509.load_pem_x509_certificate(ca_path.read_bytes())
    for pair in (keys.node, keys.server):
        try:
            certificate = x509.load_pem_x509_certificate(pair.certificate.encode())
            public_key = load_pem_private_key(pair.key.encode(), password=None).public_key()
            certificate.verify_directly_issued_by(authority)
        except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
            raise _create_key_error("are not PEM, or not from the cluster's CA") from None
        names = certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
        if [name.value for name in names] != [bundle.config.node.name]:
            raise _create_key_error(f"are not for node {bundle.config.node.name}")
        if certificate.public_key() != public_key:
            raise _create_key_error("do not match their certificates")
    present_order = get_key_order(bundle.resolve_path(files.node_certificate).read_bytes())
    # A certificate that has not started is from a fast clock, and must be replaceable.
    has_started = present_order[0] <= time.time()
    if has_started and get_key_order(keys.node.certificate.encode()) < present_order:
        raise _create_key_error("are older than this node's; another rotation has replaced them")


def validate_certificate_change(bundle: NodeBundle, change: CertificateChange) -> None:
    """Raise `ProblemError` unless the CA signed `change`, and its certificates match their keys."""
    if not is_certificate_change_signed(bundle, read_key_id(bundle), change):
        raise ProblemError(
            ErrorCode.CHANGE_REFUSED,
            "ca_signature is not from the cluster's CA, or a rotation has replaced the node's keys",
        )
    files = bundle.config.files
    for text, key_text, key_name in (
        (change.node_certificate, "", files.node_key),
        (change.server_certificate, change.server_key, files.server_key),
    ):
        if text or key_text:
            try:
                content = key_text.encode() or bundle.resolve_path(key_name).read_bytes()
                key = load_pem_private_key(content, password=None).public_key()
                certificate_key = x509.load_pem_x509_certificate(text.encode()).public_key()
            except (OSError, ValueError, TypeError, UnsupportedAlgorithm, x509.InvalidVersion):
                raise _create_key_error("or their certificates are not PEM") from None
            if key != certificate_key:
                raise _create_key_error("do not match their certificates")


def read_certificates(bundle: NodeBundle, name: str) -> str:
    """Return the certificates of a file in PEM, without any key that it also holds."""
    chain = x509.load_pem_x509_certificates(bundle.resolve_path(name).read_bytes())
    return "".join(item.public_bytes(Encoding.PEM).decode() for item in chain)


def _create_key_error(reason: str) -> ProblemError:
    return ProblemError(ErrorCode.INVALID_PARAMETER, f"the keys {reason}")


def create_caller_check(tls: NodeTls) -> Middleware:
    """Return the node port's middleware. It checks each request, so open connections end too."""

    @web.middleware
    async def check_caller(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not tls.accepts_certificate(request.get_extra_info("peercert")):
            if request.transport is not None:
                request.transport.abort()
            return web.Response(status=ErrorCode.FORBIDDEN.status)
        return await handler(request)

    return check_caller
