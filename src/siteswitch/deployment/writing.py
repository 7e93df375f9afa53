"""Writes a deployment's folder. Its secrets/ lasts, and all else is made again from that and the inventory."""

import os
import re
import secrets
import shutil
from collections.abc import Callable
from importlib.metadata import distributions
from pathlib import Path

import tomli_w

from siteswitch.config import ConfigError, authority
from siteswitch.deployment import certificates, services
from siteswitch.deployment.inventory import LOCAL_PACKAGE, Inventory, read
from siteswitch.deployment.settings import Settings, settle

Files = dict[str, bytes]
_HEADER = "# Written by `siteswitch init`. Edit the inventory instead, and run that again.\n\n"
_REMADE = ("machines", "prometheus")


class _Vault:
    """What was made up once. Nothing new reaches the disk until the whole inventory has been accepted."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.new: Files = {}
        self._used: set[Path] = set()

    def drop_unused(self) -> None:
        """A token or a machine that left the inventory does not get its old secret back with its name."""
        for path in {*self._folder.iterdir()} - self._used:
            if re.fullmatch(r"tokens\.[^.]+\.secret|clients\.[^.]+|machine\.[^.]+\.(key|pem)", path.name):
                path.unlink()

    def get(self, name: str) -> bytes | None:
        self._used.add(path := self._folder / name)
        return self.new.get(name) or (path.read_bytes() if path.exists() else None)

    def keep(self, name: str, make: Callable[[], bytes]) -> bytes:
        if (found := self.get(name)) is None:
            found = self.new[name] = make()
        return found

    def token(self, name: str) -> str:
        self.keep(name, lambda: f"{secrets.token_hex(24)}\n".encode())
        return self.new[name].decode().strip() if name in self.new else f"file:{(self._folder / name).absolute()}"


def write(hosts: Path, out: Path) -> list[str]:
    """Returns the machines' names."""
    inventory = read(hosts)
    try:
        if out.exists() and any(out.iterdir()) and not (out / "secrets/deployment").exists():
            raise ConfigError(f"{out} holds other files. Name a new folder, or the one that an earlier run wrote.")
        vault = _Vault(out / "secrets")
        if vault.get("deployment") and not (vault.get("ca.key") and vault.get("ca.pem")):
            # Each machine would accept a new authority, and drop out of the deployment as it did.
            raise ConfigError(f"{out / 'secrets'} lacks ca.key or ca.pem. Put them back, or replace the authority.")
        vault.token("deployment")
        files = _files(inventory, settle(inventory, vault.token), vault, out)
        _store(out, {f"secrets/{name}": data for name, data in vault.new.items()})
        vault.drop_unused()
        for folder in (out / name for name in _REMADE if (out / name).exists()):
            shutil.rmtree(folder)
        _store(out, files)
    except OSError as error:
        raise ConfigError(f"{error.filename}: {error.strerror}.") from error
    return [name for _, name, _ in inventory.each()]


def _files(inventory: Inventory, settings: Settings, vault: _Vault, out: Path) -> Files:
    try:
        trusted, identities = _certify(inventory, vault)
    except (ValueError, TypeError) as error:
        raise ConfigError(f"A certificate or key in {out / 'secrets'} cannot be used: {error}.") from error
    configuration = (_HEADER + tomli_w.dumps(settings.table)).encode()
    operators = settings.table | {"tls": {"ca_file": settings.table["tls"]["ca_file"]}}
    files = {"siteswitch.toml": (_HEADER + tomli_w.dumps(operators)).encode(), "prometheus/ca.pem": trusted}
    files |= {f"prometheus/{name}": text.encode() for name, text in services.prometheus(inventory).items()}
    common = {"install": (services.FILES / "install").read_bytes(), "siteswitch.toml": configuration}
    common |= {f"packages/{name}": data for name, data in _packages(inventory).items()}
    if inventory.stores_ca:
        common["stores-ca.pem"] = authority(inventory.stores_ca).encode()
    for place, name, machine in inventory.each():
        texts = {f"systemd/{unit}": text for unit, text in services.unit_files(settings.config, machine).items()}
        texts["units"] = "".join(f"{unit}\n" for unit in services.units(inventory, name, place, machine))
        if "balancer" in machine.runs:
            texts["haproxy.cfg"] = services.balancer(inventory, place)
        own = common | {path: text.encode() for path, text in texts.items()}
        own["identity"] = f"{name} ".encode() + (vault.get("deployment") or b"")
        held = settings.files_for(machine) | identities.get(name, {}) | {"ca.pem": trusted}
        own |= {f"secrets/{key}": data for key, data in held.items()}
        files |= {f"machines/{name}/{path}": data for path, data in own.items()}
    return files


def _certify(inventory: Inventory, vault: _Vault) -> tuple[bytes, dict[str, Files]]:
    """The authority's bundle, and each machine's certificate and key."""
    signing_key = vault.keep("ca.key", certificates.new_key)
    trusted = vault.keep("ca.pem", lambda: certificates.new_authority(signing_key))
    signer, identities = certificates.Authority(trusted, signing_key), {}
    for _, name, machine in inventory.each():
        if not machine.web and set(machine.runs) <= {"balancer"}:  # A certificate would make it a node.
            continue
        pem, key = (vault.get(f"machine.{name}.{ending}") for ending in ("pem", "key"))
        earlier = certificates.Identity(pem, key) if pem and key else None
        if (identity := signer.certify(machine.names(), earlier)) != earlier:
            vault.new |= {f"machine.{name}.pem": identity.certificate, f"machine.{name}.key": identity.key}
        identities[name] = {"node.pem": identity.certificate, "node.key": identity.key}
    return trusted, identities


def _packages(inventory: Inventory) -> Files:
    """Machines get the versions of the libraries that this very command runs on."""
    files, lines = {}, []
    for package in inventory.packages:
        if local := LOCAL_PACKAGE.fullmatch(package):
            files[name := Path(local["file"]).name] = (inventory.path.parent / local["file"]).read_bytes()
            lines.append(f"./{name}{local['extras'] or ''}")
        else:
            lines.append(package)
    pins = {f"{one.name}=={one.version}" for one in distributions() if one.name != "siteswitch"}
    lists = {"requirements.txt": lines, "constraints.txt": sorted(pins)}
    return files | {name: "".join(f"{line}\n" for line in listed).encode() for name, listed in lists.items()}


def _store(out: Path, files: Files) -> None:
    """Only this user can ever read a file, and none is ever seen in part."""
    earlier = os.umask(0o077)
    try:
        for name, data in files.items():
            (path := out / name).parent.mkdir(parents=True, exist_ok=True)
            (draft := path.with_name(f"{path.name}.new")).write_bytes(data)
            if path.name == "install":
                draft.chmod(0o700)
            draft.replace(path)
    finally:
        os.umask(earlier)
