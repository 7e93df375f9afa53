"""The lab's own passwords, tokens and certificates. Each is a file that only the lab's owner can read."""

import secrets
import ssl
from pathlib import Path

import trustme
from cryptography.hazmat.primitives import serialization

from siteswitch_lab.errors import UsageError
from siteswitch_lab.folder import Folder, write_private

_PASSWORDS = ("rows", "content", "cache", "patroni", "blobs-key", "blobs-secret", "blobs-peer", "blobs-admin")
_SHARED = (*_PASSWORDS, "viewer", "operator", "ca.pem", "ca.key")


def generate(path: Path) -> None:
    """Make the secrets that all nodes share."""
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    if any(path.iterdir()):
        raise UsageError(f"{path} is not empty. New secrets would lock out a lab that uses those in it.")
    authority = trustme.CA(organization_name="siteswitch lab")
    values: dict[str, str | bytes] = {name: secrets.token_hex(32) for name in _SHARED}
    values["blobs-key"] = f"GK{secrets.token_hex(12)}"  # The only form that Garage takes.
    values["ca.pem"], values["ca.key"] = authority.cert_pem.bytes(), authority.private_key_pem.bytes()
    for name, value in values.items():
        write_private(path / name, value)


def install(folder: Folder, shared: Path | None = None) -> None:
    """Give a new lab its secrets, fresh or from a shared folder, and a certificate for all its addresses."""
    if shared is None:
        generate(folder.secrets)
    else:
        for name in _SHARED:
            if not (shared / name).is_file():
                raise UsageError(f"{shared / name} is missing. Make the folder with `siteswitch lab secrets`.")
            write_private(folder.secrets / name, (shared / name).read_bytes())
    certify(folder)


def certify(folder: Folder) -> None:
    plan = folder.plan
    authority = _authority(folder)
    hosts = {plan.host_from(place, node) for node in plan.nodes for place in plan.places}
    hosts |= {plan.proxy_host(node.place, node) for node in plan.select(role="cache")}  # As its auditors reach it.
    # etcd also checks the address that a peer calls from, which on one machine is 127.0.0.1.
    leaf = authority.issue_cert("siteswitch", *sorted({"127.0.0.1", *hosts}))
    write_private(folder.cert_file, leaf.cert_chain_pems[0].bytes())
    write_private(folder.key_file, leaf.private_key_pem.bytes())
    write_private(folder.ca_file, authority.cert_pem.bytes())


def named_certificate(folder: Folder, name: str, *hosts: str) -> tuple[str, str]:
    """A new key, as PKCS #8, and its certificate, whose subject holds the name."""
    leaf = _authority(folder).issue_cert(*hosts, common_name=name)
    key = serialization.load_pem_private_key(leaf.private_key_pem.bytes(), None)
    pem = key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return pem.decode(), leaf.cert_chain_pems[0].bytes().decode()


def member_tls(folder: Folder) -> ssl.SSLContext:
    """For calling a server that lets in only holders of the node certificate."""
    tls = ssl.create_default_context(cafile=folder.ca_file)
    tls.load_cert_chain(folder.cert_file, folder.key_file)
    return tls


def _authority(folder: Folder) -> trustme.CA:
    return trustme.CA.from_pem(folder.secret("ca.pem").encode(), folder.secret("ca.key").encode())
