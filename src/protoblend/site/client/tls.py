"""Verification of nodes' certificates, also on a site that boots without the right date."""

import ssl
import time
from os import PathLike
from typing import Any

CertificateAuthority = str | PathLike[str] | ssl.SSLContext

# OpenSSL's X509_V_FLAG_NO_CHECK_TIME, for which the ssl module has no name.
NO_CHECK_TIME = 0x200000
# X509_V_ERR_CERT_NOT_YET_VALID. OpenSSL checks a certificate's dates only after its signature.
_NOT_YET_VALID_CODE = 9
# For how long, on the site's wall clock, that error suspends OpenSSL's date check.
_SLOW_CLOCK_SECONDS = 3600.0


class _SiteContext(ssl.SSLContext):
    # A clock before this Unix time is slow. At first, the start of the CA's own certificate.
    earliest_time = 0.0


def create_ssl_context(ca_path: str | PathLike[str]) -> ssl.SSLContext:
    """Return a context that trusts only the certificates in `ca_path`. Clients can share it.

    The commands use it too. The flags of `ssl.create_default_context` depend on Python's version.
    """
    context = _SiteContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(ca_path)
    except OSError as error:
        raise ValueError(f"cannot load the CA certificate {ca_path}: {error}") from None
    start_times = [ssl.cert_time_to_seconds(str(ca["notBefore"])) for ca in context.get_ca_certs()]
    context.earliest_time = max(start_times, default=0)
    return context


def update_date_check(context: ssl.SSLContext) -> None:
    """Ignore validity dates while the clock is earlier than a certificate of the CA.

    Such a clock is provably wrong, and would reject every node. Signatures and host names are
    always verified. Call this before each request: a TLS transport such as aiofastnet uses the
    context's OpenSSL object directly, and calls no method that a subclass could override.
    """
    if isinstance(context, _SiteContext):
        flags = int(context.verify_flags)
        if (time.time() < context.earliest_time) != bool(flags & NO_CHECK_TIME):
            context.verify_flags = ssl.VerifyFlags(flags ^ NO_CHECK_TIME)


def record_verification_error(context: ssl.SSLContext, error: Exception) -> None:
    """A certificate that the CA has signed, and that has not started, proves the clock slow."""
    is_not_yet_valid = getattr(error, "verify_code", None) == _NOT_YET_VALID_CODE
    if isinstance(context, _SiteContext) and is_not_yet_valid:
        context.earliest_time = max(context.earliest_time, time.time() + _SLOW_CLOCK_SECONDS)


def may_skip_date_check(context: ssl.SSLContext) -> bool:
    """Whether the caller must check for expiry itself."""
    return isinstance(context, _SiteContext)


def is_date_check_suspended(context: ssl.SSLContext) -> bool:
    return may_skip_date_check(context) and bool(context.verify_flags & NO_CHECK_TIME)


def list_issuers(ssl_object: Any) -> list[dict[str, Any]]:
    """Return the CAs in a connection's verified chain, in the format of `getpeercert`."""
    # The method is public from Python 3.13 on, and then returns DER.
    source = ssl_object if hasattr(ssl_object, "get_verified_chain") else ssl_object._sslobj
    # The standard library parses a certificate only for a trust store.
    store = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    for item in source.get_verified_chain()[1:]:
        store.load_verify_locations(cadata=item if isinstance(item, bytes) else item.public_bytes())
    return store.get_ca_certs()


def resolve_ssl_context(ca: CertificateAuthority) -> ssl.SSLContext:
    """Return the context for `ca`. Raises `ValueError` for a context that does not verify."""
    context = ca if isinstance(ca, ssl.SSLContext) else create_ssl_context(ca)
    if not context.check_hostname:
        raise ValueError("ca must be an SSLContext that verifies certificates and host names")
    return context
