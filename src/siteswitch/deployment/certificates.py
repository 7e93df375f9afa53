"""The deployment's private authority, and each machine's certificate."""

import contextlib
import ipaddress
import ssl
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from siteswitch.config import ConfigError, Tls
from siteswitch.network.frames import tls_context

Key = ec.EllipticCurvePrivateKey
_AUTHORITY_LIFE, _LIFE = timedelta(days=3650), timedelta(days=365)
_RENEWAL = timedelta(days=90)
"""Longer than the 30 days at which `check` warns, so that a run after that warning always ends it."""
_SKEW = timedelta(days=1)
_CALLING_AND_CALLED = ssl.Purpose.SERVER_AUTH, ssl.Purpose.CLIENT_AUTH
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


class Identity(NamedTuple):
    certificate: bytes
    key: bytes


class Authority:
    def __init__(self, bundle: bytes, key_pem: bytes) -> None:
        """While an authority is being replaced, the bundle has two. The one that the key fits signs."""
        self._bundle, self._key = bundle, _key(key_pem)
        fitting = [one for one in x509.load_pem_x509_certificates(bundle) if one.public_key() == self._key.public_key()]
        if not fitting:
            raise ConfigError("`ca.key` fits no certificate in `ca.pem`. Append its certificate to that file.")
        self._certificate = fitting[-1]

    def certify(self, hosts: Sequence[str], earlier: Identity | None) -> Identity:
        """A new certificate always has a new key, so that replacing the authority shuts a stolen key out."""
        names = x509.SubjectAlternativeName([x509.DNSName("siteswitch"), *map(_general_name, dict.fromkeys(hosts))])
        if earlier and self._still_serves(earlier, names):
            return earlier
        builder = (
            _begin("siteswitch", _key(key := new_key()), _LIFE)
            .issuer_name(self._certificate.subject)
            .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
            .add_extension(self._identifier(), critical=False)
            .add_extension(names, critical=False)
        )
        try:
            self._greet(identity := Identity(_signed(builder, self._key), key))
        except ssl.SSLError as error:
            raise ConfigError(f"No node would accept a certificate that `ca.key` signs: {error.strerror}") from error
        return identity

    def _identifier(self) -> x509.AuthorityKeyIdentifier:
        """Tools derive an authority's identifier from its key in different ways, so its own is copied."""
        try:
            own = self._certificate.extensions.get_extension_for_class(x509.SubjectKeyIdentifier).value
        except x509.ExtensionNotFound:
            return x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        return x509.AuthorityKeyIdentifier.from_issuer_subject_key_identifier(own)

    def _still_serves(self, identity: Identity, names: x509.SubjectAlternativeName) -> bool:
        certificate = x509.load_pem_x509_certificate(identity.certificate)
        try:
            certificate.verify_directly_issued_by(self._certificate)
            self._greet(identity)
        except (InvalidSignature, ValueError, ssl.SSLError, ConfigError):
            return False
        return (
            certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value == names
            and certificate.not_valid_after_utc - datetime.now(UTC) > _RENEWAL
        )

    def _greet(self, identity: Identity) -> None:
        """The handshake of two nodes that have these files, in memory."""
        with TemporaryDirectory() as folder:
            paths = [Path(folder, name) for name in ("ca.pem", "node.pem", "node.key")]
            for path, data in zip(paths, (self._bundle, *identity), strict=True):
                path.write_bytes(data)
            calling, called = (tls_context(Tls(*paths), purpose) for purpose in _CALLING_AND_CALLED)
        there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
        ends = calling.wrap_bio(back, there, server_hostname="siteswitch"), called.wrap_bio(there, back, True)
        for end in ends:
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
        for end in ends:
            end.do_handshake()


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
