"""The cluster's certificate authority and the certificates that it issues."""

import ipaddress
import secrets
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from protoblend.admin.errors import AdminError
from protoblend.config.cluster import CA_KEY_FILE, DEFAULT_FILES
from protoblend.config.node import NodeFiles
from protoblend.runtime.files import PUBLIC_MODE, write_file

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
CERTIFICATE_LIFETIME = timedelta(days=2 * 365)
# Certificates are valid from before they are issued, for verifiers whose clock is behind.
CLOCK_SKEW_ALLOWANCE = timedelta(days=7)
SERVER_USAGES = (ExtendedKeyUsageOID.SERVER_AUTH,)
NODE_USAGES = (ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH)


@dataclass(frozen=True)
class CertificateAuthority:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    def issue_certificate(
        self,
        key: ec.EllipticCurvePrivateKey,
        name: str,
        hosts: Iterable[str],
        usages: Iterable[x509.ObjectIdentifier],
    ) -> x509.Certificate:
        """Sign a certificate for `key` that is valid for `hosts` and the loopback addresses."""
        all_hosts = dict.fromkeys([*hosts, "localhost", "127.0.0.1", "::1"])
        return (
            _start_certificate(name, key, self.key, CERTIFICATE_LIFETIME, is_authority=False)
            .issuer_name(self.certificate.subject)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(map(_convert_host, all_hosts)), False)
            .sign(self.key, hashes.SHA256())
        )

    def has_issued(self, certificate: x509.Certificate) -> bool:
        return certificate.issuer == self.certificate.subject


def list_key_pairs(files: NodeFiles) -> list[tuple[str, str, Iterable[x509.ObjectIdentifier]]]:
    """Return the certificate path, key path and usages of each of a node's key pairs."""
    return [
        (files.node_certificate, files.node_key, NODE_USAGES),
        (files.server_certificate, files.server_key, SERVER_USAGES),
    ]


def create_authority(directory: Path) -> CertificateAuthority:
    """Generate a CA and save it in `directory`."""
    key = create_key(directory / CA_KEY_FILE)
    # A unique name lets one trust store hold the CAs of several clusters.
    name = f"protoblend CA {secrets.token_hex(4)}"
    certificate = (
        _start_certificate(name, key, key, AUTHORITY_LIFETIME, is_authority=True)
        .issuer_name(_create_name(name))
        .sign(key, hashes.SHA256())
    )
    write_certificates(directory / DEFAULT_FILES.ca_certificate, [certificate])
    return CertificateAuthority(certificate, key)


def load_authority(directory: Path) -> CertificateAuthority:
    certificate = load_certificates(directory / DEFAULT_FILES.ca_certificate)[0]
    return CertificateAuthority(certificate, load_generated_key(directory / CA_KEY_FILE))


def create_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = ec.generate_private_key(ec.SECP256R1())
    write_key(path, key)
    return key


def write_key(path: Path, key: PrivateKeyTypes) -> None:
    key_format, encryption = serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    write_file(path, key.private_bytes(serialization.Encoding.PEM, key_format, encryption))


def load_key(path: Path) -> PrivateKeyTypes:
    try:
        return serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (ValueError, TypeError):
        raise AdminError(f"{path} is not an unencrypted PEM private key") from None


def load_generated_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = load_key(path)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise AdminError(f"{path} is not an ECDSA key, so protoblend did not generate it")
    return key


def write_certificates(path: Path, certificates: Iterable[x509.Certificate]) -> None:
    parts = [certificate.public_bytes(serialization.Encoding.PEM) for certificate in certificates]
    write_file(path, b"".join(parts), PUBLIC_MODE)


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
    name: str,
    key: ec.EllipticCurvePrivateKey,
    issuer_key: ec.EllipticCurvePrivateKey,
    lifetime: timedelta,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    """Return a builder with the fields that strict X.509 verification requires."""
    now = datetime.now(UTC)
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
        .subject_name(_create_name(name))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + lifetime)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False)
        .add_extension(issuer_identifier, critical=False)
    )
