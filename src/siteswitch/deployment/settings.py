"""The configuration that every machine gets, and the secrets that it names."""

import copy
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import reduce
from operator import getitem
from pathlib import Path
from typing import Any

from msgspec import Struct

from siteswitch.config import Config, ConfigError, Secret, authority
from siteswitch.config.exposure import exposures
from siteswitch.config.loading import from_table, refuse
from siteswitch.deployment.inventory import Inventory, Machine, Table

Key = tuple[str | int, ...]
_TLS = {"ca_file": "secrets/ca.pem", "cert_file": "secrets/node.pem", "key_file": "secrets/node.key"}


@dataclass(frozen=True)
class Settings:
    config: Config
    table: Table
    """It holds no secret, and only names the files below."""
    files: dict[str, bytes]
    """Each is named after its key."""

    def files_for(self, machine: Machine) -> dict[str, bytes]:
        """A machine gets only the secrets that its programs use."""
        runs = set(machine.runs)
        needed = {
            "places": bool(machine.web or runs - {"keeper", "relay", "balancer"}),
            "tokens": "controller" in runs,
            "hooks": "controller" in runs,
            "clients": "guard" in runs,
            "gateway": "gateway" in runs,
        }
        return {name: data for name, data in self.files.items() if needed[name.partition(".")[0]]}


def settle(inventory: Inventory, make_up: Callable[[str], str]) -> Settings:
    """`make_up` gives the secret of a key that the inventory leaves to us."""
    table: dict[Any, Any] = copy.deepcopy(inventory.settings) | {"tls": dict(_TLS)}
    table["tokens"] = {
        name: {"role": role, "secret": make_up(f"tokens.{name}.secret")} for name, role in inventory.tokens.items()
    }
    table["clients"] = {name: make_up(f"clients.{name}") for name in inventory.clients}
    config = from_table(inventory.path, table)
    has_gateway = any("gateway" in machine.runs for _, _, machine in inventory.each())
    if has_gateway and any(kind.body == "blobs" for kind in config.kinds.values()):
        for part in sorted({"access_key", "secret_key"} - table.setdefault("gateway", {}).keys()):
            table["gateway"][part] = make_up(f"gateway.{part}")
        config = from_table(inventory.path, table)
    files, mistakes = {}, list(exposures(config))
    for key, value in _secrets_and_paths(config, ()):
        holder, name = reduce(getitem, key[:-1], table), ".".join(map(str, key))
        is_machines_own = value.variable if isinstance(value, Secret) else Path(holder[key[-1]]).is_absolute()
        if key[0] == "tls" or is_machines_own:
            continue
        if "/" in name:
            mistakes.append(f"`{name}` cannot name a file. Take the `/` out.")
        try:
            files[name] = (f"{value.reveal()}\n" if isinstance(value, Secret) else authority(value)).encode()
        except ConfigError as error:
            mistakes.append(f"`{name}`: {error}")
        if isinstance(value, Secret) and name in files and (text := value.reveal()) != text.strip():
            mistakes.append(f"`{name}` begins or ends with a space, which its file would lose. Give it as env:NAME.")
        holder[key[-1]] = f"file:secrets/{name}" if isinstance(value, Secret) else f"secrets/{name}"
    refuse(inventory.path, mistakes)
    operator = next(name for name, role in inventory.tokens.items() if role == "operator")
    return Settings(config, table | {"token": table["tokens"][operator]["secret"]}, files)


def _secrets_and_paths(value: Any, key: Key) -> Iterator[tuple[Key, Secret | Path]]:
    if isinstance(value, Secret | Path):
        yield key, value
    elif isinstance(value, Struct | dict | list):
        if isinstance(value, Struct):
            value = {name: getattr(value, name) for name in value.__struct_fields__}
        for name, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _secrets_and_paths(item, (*key, name))
