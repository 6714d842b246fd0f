"""The cluster's certificate authority and the certificates that it issues.

A certificate's start time is not the time of its issue. It is the key epoch: all certificates
between two rotations share it, and a rotation adds one second. See journal/key-epochs.md.
"""

import contextlib
import ipaddress
import secrets
import time
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.issued import read_start_times
from protoblend.config.cluster import CA_KEY_FILE, DEFAULT_FILES
from protoblend.config.cutoffs import read_cutoff_times
from protoblend.config.generations import (
    Generations,
    format_mailbox,
    get_cutoff_time,
    get_start_time,
    list_dns_names,
)
from protoblend.protocol.admin import KeyEpoch, KeyPair, NodeAddress
from protoblend.protocol.certificates import (
    format_cutoff_name,
    format_revocation_key,
    format_revocation_name,
    format_withdrawal_name,
    parse_revocation_key,
    parse_revocation_names,
    parse_withdrawal_names,
)
from protoblend.runtime.ownership import write_owned_file
from protoblend.storage.key_pairs import encode_certificate_file

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
CERTIFICATE_LIFETIME = timedelta(days=2 * 365)
# A start time that comes from a clock is this much earlier, for verifiers whose clock is behind.
CLOCK_SKEW_ALLOWANCE = timedelta(days=7)
# A restored cluster's epoch is this much later than a clock's, which leaves the old cluster as many
# rotations whose cutoff times do not refuse the new one.
RESTORE_MARGIN_SECONDS = 3600
SERVER_USAGES = (ExtendedKeyUsageOID.SERVER_AUTH,)
NODE_USAGES = (ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH)
_LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")

_LeafKey = ec.EllipticCurvePrivateKey | ec.EllipticCurvePublicKey


@dataclass(frozen=True)
class CertificateAuthority:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey
    # The cluster directory.
    directory: Path
    # All times are Unix seconds. The start time of new certificates. Invariant: >= `cutoff_time`.
    start_time: int
    # The clock from which their lifetime counts.
    issue_time: float
    # Server certificates tell clients to refuse those that start before it.
    cutoff_time: int = 0
    # By a start time that `cutoff_time` does not cover, the cutoff time that has revoked it.
    revocations: dict[int, int] = field(default_factory=dict)
    # Of the certificates in the directory's bundles and on the nodes.
    known_start_times: frozenset[int] = frozenset()

    @property
    def name(self) -> str:
        return str(self.certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0].value)

    def advance_start_time(self, clock_time: float) -> "CertificateAuthority":
        """Return an authority that starts no earlier than release 0.3.1 would at `clock_time`."""
        start_time = int(clock_time - CLOCK_SKEW_ALLOWANCE.total_seconds())
        return replace(self, start_time=max(self.start_time, start_time))

    def prepare_cutoff(self, epoch: KeyEpoch | None = None) -> "CertificateAuthority":
        """Return an authority whose certificates start after all that have started so far.

        Without the commit log's `epoch`, only the clock bounds the certificates that are unknown.
        """
        now = self.issue_time
        epoch = epoch or KeyEpoch(unrecorded_until=now)
        start_time = 1 + max(
            self.advance_start_time(min(epoch.unrecorded_until, now)).start_time,
            epoch.start_time,
            *(item for item in self._list_start_times() if item < now),
        )
        if start_time > now:
            raise AdminError(
                "no key was changed, because the last rotation ran under a fast clock, and sites "
                f"refuse certificates that start before {datetime.fromtimestamp(start_time, UTC)}; "
                "if the nodes' clocks are right, wait until then, or create a new cluster with "
                "`protoblend cluster init` and enroll the sites again"
            )
        return replace(self, start_time=start_time)

    def list_next_cutoffs(self) -> dict[str, int]:
        """Return the times that a rotation saves, on the result of `prepare_cutoff`.

        No cutoff can follow a start time that a fast clock of release 0.3.1 put into the future, so
        each such time is revoked.
        """
        future_times = (item for item in self._list_start_times() if item > self.start_time)
        keys = (format_revocation_key(self.name, item) for item in sorted(future_times))
        return dict.fromkeys([self.name, *keys], self.start_time)

    def list_cutoff_names(self) -> list[x509.DNSName]:
        names = [format_cutoff_name(self.cutoff_time)] if self.cutoff_time else []
        names += (format_revocation_name(*item) for item in self.revocations.items())
        return list(map(x509.DNSName, names))

    def _list_start_times(self) -> set[int]:
        return read_start_times(self.directory) | self.known_start_times

    def issue_certificate(
        self,
        key: _LeafKey,
        name: str,
        hosts: Iterable[str],
        usages: Iterable[x509.ObjectIdentifier],
    ) -> x509.Certificate:
        """Sign a certificate for `key` that is valid for `hosts` and the loopback addresses."""
        names = map(_convert_host, dict.fromkeys([*hosts, *_LOOPBACK_HOSTS]))
        return self._sign_leaf(key, name, names, usages)

    def issue_node_chain(
        self,
        key: _LeafKey,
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
        validity = self.certificate.not_valid_before_utc, self.certificate.not_valid_after_utc
        anchor = (
            _start_certificate(subject, self.key, self.key, *validity, is_authority=True)
            .issuer_name(subject)
            .add_extension(x509.NameConstraints(mailboxes, [excluded_name]), critical=True)
            .sign(self.key, hashes.SHA256())
        )
        return [leaf, anchor]

    def _sign_leaf(
        self,
        key: _LeafKey,
        name: str,
        alternative_names: Iterable[x509.GeneralName],
        usages: Iterable[x509.ObjectIdentifier],
    ) -> x509.Certificate:
        names = [*alternative_names, *self.list_cutoff_names()]
        start = datetime.fromtimestamp(self.start_time, UTC)
        end = datetime.fromtimestamp(self.issue_time, UTC) + CERTIFICATE_LIFETIME
        if end <= start:
            raise AdminError(f"a new certificate would expire at {end}; correct the clock")
        return (
            _start_certificate(_create_name(name), key, self.key, start, end, is_authority=False)
            .issuer_name(self.certificate.subject)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .sign(self.key, hashes.SHA256())
        )

    def is_replaced(self, certificate: x509.Certificate) -> bool:
        """Return whether a rotation has replaced the key of `certificate`."""
        start_time = get_start_time(certificate)
        is_revoked = get_cutoff_time(certificate) < self.revocations.get(start_time, 0)
        return self.has_issued(certificate) and (start_time < self.cutoff_time or is_revoked)

    def has_issued(self, certificate: x509.Certificate) -> bool:
        return _is_signed_by(certificate, self.certificate)


def _is_signed_by(certificate: x509.Certificate, issuer: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(issuer)
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm):
        return False
    return True


def create_authority(directory: Path) -> CertificateAuthority:
    """Generate a CA and save it in `directory`."""
    key = create_key(directory / CA_KEY_FILE)
    # A unique name lets one trust store hold the CAs of several clusters.
    name = f"protoblend CA {secrets.token_hex(4)}"
    now = datetime.now(UTC)
    validity = now - CLOCK_SKEW_ALLOWANCE, now + AUTHORITY_LIFETIME
    certificate = (
        _start_certificate(_create_name(name), key, key, *validity, is_authority=True)
        .issuer_name(_create_name(name))
        .sign(key, hashes.SHA256())
    )
    write_certificates(directory / DEFAULT_FILES.ca_certificate, [certificate])
    return load_authority(directory)


def load_authority(
    directory: Path,
    issue_time: float | None = None,
    node_certificates: Iterable[x509.Certificate] = (),
) -> CertificateAuthority:
    """Return the CA, in the newest epoch that the directory or `node_certificates` show."""
    if not (directory / CA_KEY_FILE).exists():
        raise AdminError(f"{directory} has no {CA_KEY_FILE}, so it cannot issue certificates")
    certificate = load_certificates(directory / DEFAULT_FILES.ca_certificate)[0]
    key, now = load_generated_key(directory / CA_KEY_FILE), issue_time or time.time()
    candidates = [certificate, *node_certificates]
    for path in directory.glob(f"*/{DEFAULT_FILES.node_certificate}"):
        # A rotation also replaces a damaged file.
        with contextlib.suppress(AdminError, OSError):
            candidates.append(load_certificates(path)[0])
    signed = [item for item in candidates if _is_signed_by(item, certificate)]
    start_times = frozenset(map(get_start_time, signed))
    authority = CertificateAuthority(certificate, key, directory, get_start_time(certificate), now)
    saved_times = read_cutoff_times(directory)
    cutoff_time = max([saved_times.get(authority.name, 0), *map(get_cutoff_time, signed)])
    revocations = [
        *((parse_revocation_key(authority.name, name), item) for name, item in saved_times.items()),
        *(pair for item in signed for pair in parse_revocation_names(list_dns_names(item)).items()),
    ]
    return replace(
        authority,
        start_time=max(authority.start_time, cutoff_time, *(t for t in start_times if t <= now)),
        cutoff_time=cutoff_time,
        revocations=dict(sorted(pair for pair in revocations if pair[0] >= max(cutoff_time, 1))),
        known_start_times=start_times,
    )


def load_restored_authority(directory: Path) -> CertificateAuthority:
    """A backup may lack rotations that sites know of, so the epoch comes from the clock."""
    return load_authority(directory).advance_start_time(time.time() + RESTORE_MARGIN_SECONDS)


def publish_cutoff_time(
    authority: CertificateAuthority, paths: Iterable[Path], fingerprints: Iterable[str] = ()
) -> None:
    """Replace the CA's certificate in `paths` by an equivalent one that announces the cutoff time.

    It also withdraws the certificates with `fingerprints`. A site that is set up with such a file
    refuses replaced keys from its first connection on.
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
    withdrawn = sorted({*fingerprints, *parse_withdrawal_names(list_dns_names(old))})
    withdrawal_names = map(x509.DNSName, map(format_withdrawal_name, withdrawn))
    names = x509.SubjectAlternativeName([*authority.list_cutoff_names(), *withdrawal_names])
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
    write_owned_file(path, _encode_key(key))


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


def get_generated_key(certificate: x509.Certificate) -> ec.EllipticCurvePublicKey:
    if not isinstance(key := certificate.public_key(), ec.EllipticCurvePublicKey):
        subject = certificate.subject.rfc4514_string()
        raise AdminError(f"{subject} has no ECDSA key, so protoblend did not generate it")
    return key


def write_certificates(path: Path, certificates: Iterable[x509.Certificate]) -> None:
    write_owned_file(path, *encode_certificate_file(path, encode_certificates(certificates)))


def encode_key_pair(key: PrivateKeyTypes, chain: Iterable[x509.Certificate]) -> KeyPair:
    return KeyPair(encode_certificates(chain).decode(), _encode_key(key).decode())


def encode_certificates(certificates: Iterable[x509.Certificate]) -> bytes:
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
    key: _LeafKey,
    issuer_key: ec.EllipticCurvePrivateKey,
    start: datetime,
    end: datetime,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    """Return a builder with the fields that strict X.509 verification requires."""
    public_key = key if isinstance(key, ec.EllipticCurvePublicKey) else key.public_key()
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
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(start)
        .not_valid_after(end)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), False)
        .add_extension(issuer_identifier, critical=False)
    )
