"""Refuses the server certificates that a rotation of node keys has replaced.

A certificate can announce a cutoff time in an alternative name, which its CA has signed. A client
that has seen it refuses that CA's certificates that start earlier. It can also revoke the later
start times that a fast clock gave to replaced certificates. A trusted CA's own certificate can
withdraw certificates and keys of any CA by their fingerprints. See journal/certificate-cutoff.md.
"""

import contextlib
import ssl
import time
import weakref
from collections.abc import Collection
from typing import Any, NamedTuple

import aiohttp
from aiohttp.connector import Connection

from protoblend.protocol.certificates import (
    GENERATION_SUFFIX,
    compute_fingerprints,
    format_revocation_key,
    parse_cutoff_name,
    parse_revocation_names,
    parse_withdrawal_names,
)
from protoblend.site.client.tls import (
    is_date_check_suspended,
    list_issuers,
    may_skip_date_check,
    record_verification_error,
)


class OutdatedCertificateError(aiohttp.ClientConnectionError):
    """Nothing was sent on the connection."""


class _ServerCertificate(NamedTuple):
    issuer_name: str
    subject_name: str
    start_time: int
    end_time: int
    cutoff_time: int
    revocations: dict[int, int]
    is_node_certificate: bool
    withdrawn_fingerprints: set[str]


class CutoffConnector(aiohttp.TCPConnector):
    """Checks a connection before each request, so one that is already open is refused too."""

    def __init__(
        self, cutoff_times: dict[str, int], exempt_names: Collection[str] = (), **options: Any
    ) -> None:
        """It raises `cutoff_times`, by CA name, in place. `exempt_names` are subjects' names."""
        super().__init__(**options)
        self._cutoff_times = cutoff_times
        self._exempt_names = exempt_names
        self._context: ssl.SSLContext = options["ssl"]
        self._certificates = weakref.WeakKeyDictionary[object, _ServerCertificate]()
        self._withdrawn_fingerprints: set[str] = set()
        # The CA's own certificate announces the cutoff time to a client that has met no node yet.
        # The context of the package truststore cannot list its certificates.
        with contextlib.suppress(NotImplementedError):
            for fields in self._context.get_ca_certs():
                self._raise_cutoff_time(authority := _parse_certificate(fields))
                self._withdrawn_fingerprints |= authority.withdrawn_fingerprints

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        was_suspended = is_date_check_suspended(self._context)
        try:
            connection = await super().connect(*arguments, **options)
        except aiohttp.ClientConnectorCertificateError as error:
            record_verification_error(self._context, error.certificate_error)
            raise
        try:
            self._check_certificate(self._get_certificate(connection, was_suspended))
        except aiohttp.ClientError:
            connection.close()
            raise
        return connection

    def _get_certificate(self, connection: Connection, was_suspended: bool) -> _ServerCertificate:
        """`was_suspended` tells whether OpenSSL's date check was off before the handshake."""
        if connection.protocol not in self._certificates:
            transport = connection.transport
            if transport is None or not (fields := transport.get_extra_info("peercert")):
                raise aiohttp.ServerDisconnectedError
            if was_suspended or is_date_check_suspended(self._context):
                for issuer in list_issuers(transport.get_extra_info("ssl_object")):
                    _check_expiry(_parse_certificate(issuer))
            if self._withdrawn_fingerprints:
                content = transport.get_extra_info("ssl_object").getpeercert(True)
                if compute_fingerprints(content) & self._withdrawn_fingerprints:
                    raise OutdatedCertificateError(
                        "its certificate was replaced before the last rotation of node keys"
                    )
            self._certificates[connection.protocol] = _parse_certificate(fields)
        return self._certificates[connection.protocol]

    def _check_certificate(self, certificate: _ServerCertificate) -> None:
        if may_skip_date_check(self._context):
            _check_expiry(certificate)
        # No node presents it to clients, and with another CA's certificates they learn no cutoff.
        if certificate.is_node_certificate:
            raise OutdatedCertificateError(
                f"the certificate of {certificate.subject_name} is only for traffic between nodes"
            )
        cutoff_time = self._cutoff_times.get(certificate.issuer_name, 0)
        key = format_revocation_key(certificate.issuer_name, certificate.start_time)
        is_revoked = certificate.cutoff_time < self._cutoff_times.get(key, 0)
        is_outdated = certificate.start_time < cutoff_time or is_revoked
        if is_outdated and certificate.subject_name not in self._exempt_names:
            raise OutdatedCertificateError(
                f"the certificate of {certificate.subject_name} predates the last rotation of "
                "node keys"
            )
        self._raise_cutoff_time(certificate)

    def _raise_cutoff_time(self, certificate: _ServerCertificate) -> None:
        if certificate.cutoff_time > self._cutoff_times.get(certificate.issuer_name, 0):
            self._cutoff_times[certificate.issuer_name] = certificate.cutoff_time
        for start_time, cutoff_time in certificate.revocations.items():
            key = format_revocation_key(certificate.issuer_name, start_time)
            self._cutoff_times[key] = max(cutoff_time, self._cutoff_times.get(key, 0))


def _check_expiry(certificate: _ServerCertificate) -> None:
    if certificate.end_time < time.time():
        raise OutdatedCertificateError(f"{certificate.subject_name}: certificate has expired")


def _parse_certificate(fields: dict[str, Any]) -> _ServerCertificate:
    """`fields` has the format of `SSLSocket.getpeercert`."""
    issuer, subject = (dict(part[0] for part in fields[key]) for key in ("issuer", "subject"))
    names = [name for kind, name in fields.get("subjectAltName", ()) if kind == "DNS"]
    return _ServerCertificate(
        issuer.get("commonName", ""),
        subject.get("commonName", ""),
        ssl.cert_time_to_seconds(fields["notBefore"]),
        ssl.cert_time_to_seconds(fields["notAfter"]),
        max(map(parse_cutoff_name, names), default=0),
        parse_revocation_names(names),
        any(name.endswith(GENERATION_SUFFIX) for name in names),
        parse_withdrawal_names(names),
    )
