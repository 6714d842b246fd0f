"""The cluster's certificate authority and the certificates that it issues."""

import contextlib
import ipaddress
import secrets
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.issued import read_start_times, record_start_times
from protoblend.config.cluster import CA_KEY_FILE, DEFAULT_FILES
from protoblend.config.cutoffs import read_cutoff_times
from protoblend.config.generations import Generations, format_mailbox, get_cutoff_time
from protoblend.config.node import ConfigError
from protoblend.protocol.admin import KeyPair, NodeAddress
from protoblend.protocol.certificates import (
    format_cutoff_name,
    format_revocation_key,
    format_revocation_name,
    parse_revocation_key,
)
from protoblend.runtime.files import PUBLIC_MODE, write_file

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
CERTIFICATE_LIFETIME = timedelta(days=2 * 365)
# Certificates are valid from before they are issued, for verifiers whose clock is behind.
CLOCK_SKEW_ALLOWANCE = timedelta(days=7)
SERVER_USAGES = (ExtendedKeyUsageOID.SERVER_AUTH,)
NODE_USAGES = (ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH)
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


@dataclass(frozen=True)
class CertificateAuthority:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey
    # The cluster directory.
    directory: Path
    # Unix seconds. Server certificates tell clients to refuse those that start before it.
    cutoff_time: int = 0
    # The cutoff time that a rotation is about to announce. No certificate starts before either.
    next_cutoff_time: int = 0
    # By a start time that `cutoff_time` does not cover, the cutoff time that has revoked it.
    revocations: dict[int, int] = field(default_factory=dict)

    @property
    def name(self) -> str:
        return str(self.certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0].value)

    def prepare_cutoff(
        self, issued_paths: Iterable[Path] = (), cluster_time: float = 0
    ) -> "CertificateAuthority":
        """Return an authority whose certificates start after all that have started so far.

        They may have been issued under a clock that was ahead of this one. `cluster_time`, in Unix
        seconds, covers those of other directories. All in `issued_paths` must have started.
        """
        now = datetime.now(UTC)
        for path in issued_paths:
            if (start_time := _read_start_time(path)) and start_time > now:
                advice = "run `protoblend certificates renew`"
                if self.cutoff_time > now.timestamp():
                    advice = (
                        "the last rotation ran under a fast clock, and sites refuse certificates "
                        "that start earlier, so wait until then, or create a new cluster with "
                        "`protoblend cluster init` and enroll the sites again"
                    )
                raise AdminError(
                    f"{path} is valid only from {start_time}; correct this machine's clock; if it "
                    f"is right, {advice}"
                )
        require_valid_start_time(cluster_time, "protoblend secrets rotate nodes")
        allowance_seconds = CLOCK_SKEW_ALLOWANCE.total_seconds()
        clock_times = (int(time - allowance_seconds) for time in (now.timestamp(), cluster_time))
        start_times = *clock_times, *self.list_start_times()
        latest_time = max(time for time in start_times if time < now.timestamp())
        return replace(self, next_cutoff_time=max(latest_time, self.cutoff_time) + 1)

    def list_next_cutoffs(self) -> dict[str, int]:
        """Return the times that a rotation saves. Call it before the rotation issues anything.

        `next_cutoff_time` cannot follow a start time in the future, so each such time is revoked.
        """
        future_times = (time for time in self.list_start_times() if time > self.next_cutoff_time)
        keys = (format_revocation_key(self.name, time) for time in sorted(future_times))
        return dict.fromkeys([self.name, *keys], self.next_cutoff_time)

    def list_cutoff_names(self) -> list[x509.DNSName]:
        names = [format_cutoff_name(self.cutoff_time)] if self.cutoff_time else []
        names += (format_revocation_name(*item) for item in self.revocations.items())
        return list(map(x509.DNSName, names))

    def list_start_times(self) -> set[int]:
        """Return them in Unix seconds. Releases before 0.3.1 left no record but the bundles."""
        paths = self.directory.glob(f"*/{DEFAULT_FILES.node_certificate}")
        bundle_times = (int(time.timestamp()) for time in map(_read_start_time, paths) if time)
        return read_start_times(self.directory).union(bundle_times)

    def issue_certificate(
        self,
        key: ec.EllipticCurvePrivateKey,
        name: str,
        hosts: Iterable[str],
        usages: Iterable[x509.ObjectIdentifier],
    ) -> x509.Certificate:
        """Sign a certificate for `key` that is valid for `hosts` and the loopback addresses."""
        names = map(_convert_host, dict.fromkeys([*hosts, *_LOOPBACK_HOSTS]))
        return self._sign_leaf(key, name, names, usages)

    def issue_node_chain(
        self,
        key: ec.EllipticCurvePrivateKey,
        node: NodeAddress,
        all_nodes: Iterable[NodeAddress],
        generations: Generations,
    ) -> list[x509.Certificate]:
        """Return the contents of `node.pem`: the certificate, then its etcd's client trust anchor.

        etcd's JSON gateway fails under `--client-cert-allowed-hostname`. So the anchor is a copy of
        the CA's certificate with name constraints, which name the admitted generations.
        """
        # Every certificate without a generation has all loopback names. One of them marks it.
        marker = "localhost" if any(other.host == "::1" for other in all_nodes) else "::1"
        hosts = dict.fromkeys([node.host, *_LOOPBACK_HOSTS, *generations.presented])
        mailbox = format_mailbox(generations.required)
        names = [*(_convert_host(host) for host in hosts if host != marker), mailbox]
        leaf = self._sign_leaf(key, node.name, names, NODE_USAGES)
        admitted = dict.fromkeys([generations.required, *generations.admitted])
        if None in admitted:
            return [leaf]
        excluded_name = (
            x509.IPAddress(ipaddress.ip_network(marker))
            if marker == "::1"
            else x509.DNSName(marker)
        )
        subject, mailboxes = self.certificate.subject, list(map(format_mailbox, admitted))
        anchor = (
            _start_certificate(subject, self.key, self.key, AUTHORITY_LIFETIME, is_authority=True)
            .issuer_name(subject)
            .add_extension(x509.NameConstraints(mailboxes, [excluded_name]), critical=True)
            .sign(self.key, hashes.SHA256())
        )
        return [leaf, anchor]

    def _sign_leaf(
        self,
        key: ec.EllipticCurvePrivateKey,
        name: str,
        alternative_names: Iterable[x509.GeneralName],
        usages: Iterable[x509.ObjectIdentifier],
    ) -> x509.Certificate:
        subject, min_start_time = _create_name(name), max(self.cutoff_time, self.next_cutoff_time)
        names = [*alternative_names, *self.list_cutoff_names()]
        certificate = (
            _start_certificate(
                subject, key, self.key, CERTIFICATE_LIFETIME, min_start_time, is_authority=False
            )
            .issuer_name(self.certificate.subject)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .sign(self.key, hashes.SHA256())
        )
        # A read-only directory can still issue a load balancer's certificate, and only a
        # rotation needs an intact record.
        with contextlib.suppress(OSError, ConfigError):
            record_start_times(self.directory, [int(certificate.not_valid_before_utc.timestamp())])
        return certificate

    def has_issued(self, certificate: x509.Certificate) -> bool:
        return certificate.issuer == self.certificate.subject


def require_valid_start_time(cluster_time: float | None, command: str | None = None) -> None:
    """Raise `AdminError` if a new certificate would start after a known `cluster_time`."""
    now, allowance_seconds = datetime.now(UTC).timestamp(), CLOCK_SKEW_ALLOWANCE.total_seconds()
    if cluster_time and (skew_seconds := now - cluster_time) >= allowance_seconds:
        advice = f"run `{command}`" if command else "repeat the command"
        raise AdminError(
            "no key or certificate was changed, because this machine's clock is "
            f"{skew_seconds / 86400:.0f} days ahead of the cluster's, so new certificates would "
            f"not be valid yet; correct the wrong clock, and {advice}"
        )


def _read_start_time(path: Path) -> datetime | None:
    # A rotation also replaces a damaged or missing file.
    with contextlib.suppress(AdminError, OSError):
        return load_certificates(path)[0].not_valid_before_utc
    return None


def create_authority(directory: Path) -> CertificateAuthority:
    """Generate a CA and save it in `directory`."""
    key = create_key(directory / CA_KEY_FILE)
    # A unique name lets one trust store hold the CAs of several clusters.
    name = f"protoblend CA {secrets.token_hex(4)}"
    certificate = (
        _start_certificate(_create_name(name), key, key, AUTHORITY_LIFETIME, is_authority=True)
        .issuer_name(_create_name(name))
        .sign(key, hashes.SHA256())
    )
    write_certificates(directory / DEFAULT_FILES.ca_certificate, [certificate])
    return CertificateAuthority(certificate, key, directory)


def load_authority(directory: Path) -> CertificateAuthority:
    if not (directory / CA_KEY_FILE).exists():
        raise AdminError(f"{directory} has no {CA_KEY_FILE}, so it cannot issue certificates")
    certificate = load_certificates(directory / DEFAULT_FILES.ca_certificate)[0]
    key = load_generated_key(directory / CA_KEY_FILE)
    authority = CertificateAuthority(certificate, key, directory)
    saved_times = read_cutoff_times(directory)
    cutoff_time = max(saved_times.get(authority.name, 0), get_cutoff_time(certificate))
    revocations = {
        start_time: time
        for key, time in saved_times.items()
        if (start_time := parse_revocation_key(authority.name, key)) and start_time >= cutoff_time
    }
    return replace(authority, cutoff_time=cutoff_time, revocations=revocations)


def publish_cutoff_time(authority: CertificateAuthority, paths: Iterable[Path]) -> None:
    """Replace the CA's certificate in `paths` by an equivalent one that announces the cutoff time.

    A site that is set up with such a file refuses replaced keys from its first connection on.
    """
    if not authority.cutoff_time:
        return
    old = authority.certificate
    builder = x509.CertificateBuilder(
        issuer_name=old.issuer,
        subject_name=old.subject,
        public_key=authority.key.public_key(),
        serial_number=x509.random_serial_number(),
    )
    builder = builder.not_valid_before(old.not_valid_before_utc).not_valid_after(
        old.not_valid_after_utc
    )
    for extension in old.extensions:
        if not isinstance(extension.value, x509.SubjectAlternativeName):
            builder = builder.add_extension(extension.value, extension.critical)
    names = x509.SubjectAlternativeName(authority.list_cutoff_names())
    new = builder.add_extension(names, critical=False).sign(authority.key, hashes.SHA256())
    for path in paths:
        items = load_certificates(path)
        own_items = [item for item in items if item.subject == old.subject]
        if any(get_cutoff_time(item) < authority.cutoff_time for item in own_items):
            write_certificates(
                path, dict.fromkeys(new if item in own_items else item for item in items)
            )


def generate_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def create_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = generate_key()
    write_key(path, key)
    return key


def write_key(path: Path, key: PrivateKeyTypes) -> None:
    write_file(path, _encode_key(key))


def _encode_key(key: PrivateKeyTypes) -> bytes:
    key_format, encryption = serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    return key.private_bytes(serialization.Encoding.PEM, key_format, encryption)


def load_key(path: Path) -> PrivateKeyTypes:
    try:
        return serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (ValueError, TypeError):
        raise AdminError(f"{path} is not an unencrypted PEM private key") from None
    except UnsupportedAlgorithm as error:
        raise AdminError(f"cannot use the key {path}: {error}") from None


def load_generated_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = load_key(path)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise AdminError(f"{path} is not an ECDSA key, so protoblend did not generate it")
    return key


def write_certificates(path: Path, certificates: Iterable[x509.Certificate]) -> None:
    write_file(path, _encode_certificates(certificates), PUBLIC_MODE)


def encode_key_pair(key: PrivateKeyTypes, chain: Iterable[x509.Certificate]) -> KeyPair:
    return KeyPair(_encode_certificates(chain).decode(), _encode_key(key).decode())


def _encode_certificates(certificates: Iterable[x509.Certificate]) -> bytes:
    return b"".join(item.public_bytes(serialization.Encoding.PEM) for item in certificates)


def load_certificates(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except ValueError:
        raise AdminError(f"{path} holds no PEM certificate") from None


def _convert_host(host: str) -> x509.IPAddress | x509.DNSName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _start_certificate(
    subject: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    issuer_key: ec.EllipticCurvePrivateKey,
    lifetime: timedelta,
    min_start_time: int = 0,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    """Return a builder with the fields that strict X.509 verification requires."""
    now = datetime.now(UTC)
    start_time = max(now - CLOCK_SKEW_ALLOWANCE, datetime.fromtimestamp(min_start_time, UTC))
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    issuer_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(start_time)
        .not_valid_after(now + lifetime)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
        .add_extension(issuer_identifier, critical=False)
    )
