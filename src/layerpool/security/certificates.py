"""X.509 keys and certificates, and the identity that a node certificate states."""

from __future__ import annotations

import hashlib
import ipaddress
import re
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from layerpool.errors import LayerpoolError
from layerpool.security.interface import PeerIdentity, Role

NODE_VALIDITY = timedelta(days=3650)
RENEWAL_AGE = timedelta(days=30)
NO_EXPIRY = datetime(9999, 12, 31, tzinfo=UTC)

# Valid on a clock that is reset to the Unix epoch. Firefox and rustls reject an earlier date.
_NOT_BEFORE = datetime(1970, 1, 1, tzinfo=UTC)
_EARLIEST_ISSUE_TIME = datetime(2026, 1, 1, tzinfo=UTC)  # bounds the effect of such a clock
_IDENTITY_OIDS = (NameOID.COMMON_NAME, NameOID.ORGANIZATIONAL_UNIT_NAME, NameOID.SERIAL_NUMBER)


def validate_node_name(name: str) -> None:
    if not re.fullmatch(r"\w[\w.-]*", name) or len(name.encode()) > 64:
        raise LayerpoolError(
            f"invalid node name {name[:80]!r}: use 1 to 64 letters, digits, '.', '-' or '_'"
        )


def generate_key() -> tuple[str, str]:
    """Return a P-256 private key and its public key, both in PEM format."""
    return _format_key(ec.generate_private_key(ec.SECP256R1()))


def derive_key(secret: bytes) -> tuple[str, str]:
    """Like `generate_key`, but the same `secret` of at least 48 bytes gives the same key."""
    curve = ec.SECP256R1()
    private_value = int.from_bytes(secret) % (curve.group_order - 1) + 1
    return _format_key(ec.derive_private_key(private_value, curve))


def _format_key(key: ec.EllipticCurvePrivateKey) -> tuple[str, str]:
    pem = serialization.Encoding.PEM
    private = key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    public = key.public_key().public_bytes(pem, serialization.PublicFormat.SubjectPublicKeyInfo)
    return private.decode(), public.decode()


def load_certificate(certificate_pem: str) -> x509.Certificate:
    return x509.load_pem_x509_certificate(certificate_pem.encode())


def validate_authority(certificate_pem: str, key_pem: str) -> None:
    """Raise `ValueError` unless `certificate_pem` is intact and `key_pem` is its private key."""
    try:
        certificate = load_certificate(certificate_pem)
        certificate.verify_directly_issued_by(certificate)
        key = serialization.load_pem_private_key(key_pem.encode(), None)
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise ValueError("expected an elliptic curve key")
        # The PEM also states a public key, which need not belong to its private value.
        derived_key = ec.derive_private_key(key.private_numbers().private_value, key.curve)
        if derived_key.public_key() != certificate.public_key():
            raise ValueError("the key is not that of the certificate")
    except (
        ValueError,
        TypeError,
        InvalidSignature,
        UnsupportedAlgorithm,
        x509.InvalidVersion,
    ) as error:
        raise ValueError("an authority has a damaged certificate_pem or key_pem") from error


def format_certificate(certificate: x509.Certificate) -> str:
    return certificate.public_bytes(serialization.Encoding.PEM).decode()


def get_fingerprint(certificate: x509.Certificate) -> bytes:
    return certificate.fingerprint(hashes.SHA256())[:16]


def get_node_expiry() -> datetime:
    return max(datetime.now(UTC), _EARLIEST_ISSUE_TIME) + NODE_VALIDITY


def create_subject(*values: str) -> x509.Name:
    """`values` is a common name alone, or the fields of a `PeerIdentity`."""
    return x509.Name(map(x509.NameAttribute, _IDENTITY_OIDS, values))


def read_identity(certificate: x509.Certificate) -> PeerIdentity:
    name, unit, certificate_id = (
        str(certificate.subject.get_attributes_for_oid(oid)[0].value) for oid in _IDENTITY_OIDS
    )
    role: Role = "coordinator" if unit == "coordinator" else "worker"
    return PeerIdentity(name, role, certificate_id)


def identify_peer(certificate_der: bytes) -> PeerIdentity:
    return read_identity(x509.load_der_x509_certificate(certificate_der))


def sign_certificate(
    subject: x509.Name,
    public_key_pem: str,
    issuer: x509.Name,
    issuer_key_pem: str,
    expiry: datetime,
    hosts: tuple[str, ...] = (),
    constraints: x509.NameConstraints | None = None,
    path_length: int = 0,
) -> str:
    """Return a certificate for TLS in both roles, or one of an authority.

    It is an authority's if `subject == issuer`, or with `constraints`.
    That one is a function of the arguments, so it can be derived again.
    With `constraints`, it is trusted only for TLS servers with those names.
    """
    public_key = serialization.load_pem_public_key(public_key_pem.encode())
    issuer_key = serialization.load_pem_private_key(issuer_key_pem.encode(), None)
    if not isinstance(public_key, ec.EllipticCurvePublicKey) or not isinstance(
        issuer_key, ec.EllipticCurvePrivateKey
    ):
        raise ValueError("expected an elliptic curve key")
    is_authority = subject == issuer or constraints is not None
    key_identifier = x509.SubjectKeyIdentifier.from_public_key(public_key)
    serial_number = x509.random_serial_number()
    if is_authority:  # browsers refuse two different certificates with one issuer and serial number
        content = key_identifier.digest + (constraints.public_bytes() if constraints else b"")
        serial_number = int.from_bytes(hashlib.sha256(content).digest()[:16])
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
    basic_constraints = x509.BasicConstraints(is_authority, path_length if is_authority else None)
    builder = (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(serial_number)
        .not_valid_before(_NOT_BEFORE)
        .not_valid_after(expiry)
        .add_extension(basic_constraints, True)
        .add_extension(key_usage, True)
        .add_extension(key_identifier, False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()), False
        )
    )
    if not is_authority:
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        builder = builder.add_extension(x509.ExtendedKeyUsage(usages), False)
    if constraints:
        builder = builder.add_extension(constraints, True)
        # Name constraints do not restrict certificates for mail or code.
        server_usage = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH])
        builder = builder.add_extension(server_usage, False)
    if hosts:
        names = x509.SubjectAlternativeName(map(_create_alternative_name, hosts))
        builder = builder.add_extension(names, False)
    return format_certificate(builder.sign(issuer_key, hashes.SHA256(), ecdsa_deterministic=True))


def _create_alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
