"""The deployment's private authority, and each machine's certificate."""

import ipaddress
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from siteswitch.config import ConfigError

Key = ec.EllipticCurvePrivateKey
_AUTHORITY_LIFE, _LIFE = timedelta(days=3650), timedelta(days=365)
_RENEWAL = timedelta(days=90)
"""Longer than the 30 days at which `check` warns, so that a run after that warning always ends it."""
_SKEW = timedelta(days=1)
_USES = ("digital_signature", "content_commitment", "key_encipherment", "data_encipherment", "key_agreement")


def new_key() -> bytes:
    return ec.generate_private_key(ec.SECP256R1()).private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def new_authority(key_pem: bytes) -> bytes:
    key = _key(key_pem)
    unused = dict.fromkeys((*_USES, "crl_sign", "encipher_only", "decipher_only"), False)
    builder = (
        _begin("siteswitch-ca", key, _AUTHORITY_LIFE)
        .issuer_name(_name("siteswitch-ca"))
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(x509.KeyUsage(key_cert_sign=True, **unused), critical=True)
    )
    return _signed(builder, key)


class Authority:
    def __init__(self, bundle: bytes, key_pem: bytes) -> None:
        """While an authority is being replaced, the bundle has two. The one that the key fits signs."""
        self._key = _key(key_pem)
        fitting = [one for one in x509.load_pem_x509_certificates(bundle) if one.public_key() == self._key.public_key()]
        if not fitting:
            raise ConfigError("`ca.key` fits no certificate in `ca.pem`. Append its certificate to that file.")
        self._certificate = fitting[-1]

    def certify(self, host: str, key_pem: bytes, earlier: bytes | None) -> bytes:
        key, names = _key(key_pem), x509.SubjectAlternativeName([x509.DNSName("siteswitch"), _general_name(host)])
        if earlier and self._still_serves(x509.load_pem_x509_certificate(earlier), key, names):
            return earlier
        identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        builder = (
            _begin("siteswitch", key, _LIFE)
            .issuer_name(self._certificate.subject)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(identifier, critical=False)
            .add_extension(names, critical=False)
        )
        return _signed(builder, self._key)

    def _still_serves(self, certificate: x509.Certificate, key: Key, names: x509.SubjectAlternativeName) -> bool:
        try:
            certificate.verify_directly_issued_by(self._certificate)
        except (InvalidSignature, ValueError):
            return False
        return (
            certificate.public_key() == key.public_key()
            and certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value == names
            and certificate.not_valid_after_utc - datetime.now(UTC) > _RENEWAL
        )


def _key(pem: bytes) -> Key:
    key = serialization.load_pem_private_key(pem, None)
    if not isinstance(key, Key):
        raise ValueError("a key is not an elliptic-curve one")
    return key


def _name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])


def _general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _begin(common_name: str, key: Key, life: timedelta) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(_name(common_name))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _SKEW)
        .not_valid_after(now + life)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _signed(builder: x509.CertificateBuilder, key: Key) -> bytes:
    return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
