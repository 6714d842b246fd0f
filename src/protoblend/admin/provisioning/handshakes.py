"""Verifies a server certificate by a TLS handshake in memory, and reads the one of a server."""

import contextlib
import ssl
from pathlib import Path

from cryptography import x509

from protoblend.admin.errors import AdminError
from protoblend.site.client.tls import NO_CHECK_TIME, create_ssl_context


def fetch_served_certificate(host: str, port: int) -> x509.Certificate | None:
    """Return it without verification, or None if no server answers."""
    with contextlib.suppress(OSError, ValueError):
        content = ssl.get_server_certificate((host, port), timeout=2)
        return x509.load_pem_x509_certificate(content.encode())
    return None


def is_issued_for_host(host: str, chain_path: Path, key_path: Path) -> bool:
    """Return whether the pair is intact and names `host`, whatever its CA and validity period."""
    verify_flags = ssl.VERIFY_X509_PARTIAL_CHAIN | NO_CHECK_TIME
    try:
        verify_handshake(host, chain_path, key_path, chain_path, verify_flags)
    except (AdminError, OSError):
        return False
    return True


def verify_handshake(
    host: str, chain_path: Path, key_path: Path, ca_path: Path, verify_flags: int | None = None
) -> None:
    """Run a TLS handshake in memory, to verify as a site does."""
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    try:
        server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        server_context.load_cert_chain(chain_path, key_path, password="")
        server = server_context.wrap_bio(to_server, to_client, server_side=True)
        client_context = create_ssl_context(ca_path)
        if verify_flags is not None:
            client_context.verify_flags = ssl.VerifyFlags(verify_flags)
        client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
        for endpoint in (client, server):
            with contextlib.suppress(ssl.SSLWantReadError):
                endpoint.do_handshake()
        client.do_handshake()
    except ssl.SSLError as error:
        reason = getattr(error, "verify_message", error.reason)
        raise AdminError(
            f"clients that trust {ca_path} would refuse {chain_path} from {host}: {reason}"
        ) from None
    except ValueError as error:
        raise AdminError(str(error)) from None
