"""Checks the keys that an admin sends to this node, and the certificates of other nodes."""

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from cryptography.x509.oid import NameOID

from protoblend.config.node import NodeBundle
from protoblend.config.tls import NodeTls
from protoblend.protocol.admin import NodeKeys
from protoblend.protocol.errors import ErrorCode, ProblemError


def validate_keys(bundle: NodeBundle, keys: NodeKeys) -> None:
    """Raise `ProblemError` unless the CA issued `keys` for this node, after its present ones.

    So the admin token alone cannot return a node to an earlier generation.
    """
    files = bundle.config.files
    authority, present = (
        x509.load_pem_x509_certificate(bundle.resolve_path(name).read_bytes())
        for name in (files.ca_certificate, files.node_certificate)
    )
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
        if certificate.not_valid_before_utc < present.not_valid_before_utc:
            raise _create_key_error("are older than this node's; check the issuing machine's clock")


def _create_key_error(reason: str) -> ProblemError:
    return ProblemError(ErrorCode.INVALID_PARAMETER, f"the keys {reason}")


def create_caller_check(tls: NodeTls) -> Middleware:
    """Return the node port's middleware. It checks each request, so open connections end too."""

    @web.middleware
    async def check_caller(request: web.Request, handler: Handler) -> web.StreamResponse:
        if tls.generation is not None:
            certificate = request.get_extra_info("peercert") or {}
            if ("DNS", tls.generation) not in certificate.get("subjectAltName", ()):
                if request.transport is not None:
                    request.transport.abort()
                return web.Response(status=ErrorCode.FORBIDDEN.status)
        return await handler(request)

    return check_caller
