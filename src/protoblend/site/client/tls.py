"""Verification of nodes' certificates, also on a site that boots without the right date."""

import ssl
import time
from os import PathLike
from typing import Any

CertificateAuthority = str | PathLike[str] | ssl.SSLContext

# OpenSSL's X509_V_FLAG_NO_CHECK_TIME, for which the ssl module has no name.
_NO_CHECK_TIME = 0x200000


class _SiteContext(ssl.SSLContext):
    """Ignores validity dates while the clock is earlier than the CA's own certificate.

    Such a clock is provably wrong, and would reject every node. Signatures and host names are
    always verified, and dates are verified again as soon as the clock is set.
    """

    earliest_time = 0.0

    def wrap_bio(self, *args: Any, **kwargs: Any) -> ssl.SSLObject:
        flags = int(self.verify_flags) & ~_NO_CHECK_TIME
        is_clock_wrong = time.time() < self.earliest_time
        self.verify_flags = ssl.VerifyFlags(flags | _NO_CHECK_TIME if is_clock_wrong else flags)
        return super().wrap_bio(*args, **kwargs)


def create_ssl_context(ca_path: str | PathLike[str]) -> ssl.SSLContext:
    """Return a context that trusts only the certificates in `ca_path`. Clients can share it."""
    context = _SiteContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(ca_path)
    except OSError as error:
        raise ValueError(f"cannot load the CA certificate {ca_path}: {error}") from None
    start_times = [ssl.cert_time_to_seconds(str(ca["notBefore"])) for ca in context.get_ca_certs()]
    context.earliest_time = max(start_times, default=0)
    return context


def resolve_ssl_context(ca: CertificateAuthority) -> ssl.SSLContext:
    """Return the context for `ca`. Raises `ValueError` for a context that does not verify."""
    context = ca if isinstance(ca, ssl.SSLContext) else create_ssl_context(ca)
    if not context.check_hostname:
        raise ValueError("ca must be an SSLContext that verifies certificates and host names")
    return context
