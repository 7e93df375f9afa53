"""Reads a configuration file, or says everything that is wrong with it."""

import tomllib
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from siteswitch.config.mistakes import ConfigError, lookalike, mistakes
from siteswitch.config.secrets import Secret
from siteswitch.config.settings import Config
from siteswitch.protocol.transactions import TABLE

T = TypeVar("T")


def load(path: Path) -> Config:
    config = from_table(path, read_toml(path, dict))
    config.__dict__["source"] = path.absolute()  # It is no field, since the file must not be able to set it.
    return config


def from_table(path: Path, table: dict[str, Any]) -> Config:
    config = shaped(path, table, Config)
    refuse(path, list(_contradictions(config)))
    return config


def read_toml(path: Path, shape: type[T]) -> T:
    try:
        table = tomllib.loads(text := path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}.") from error
    except UnicodeDecodeError as error:
        raise ConfigError(f"{path} is not UTF-8. Save it as UTF-8.") from error
    except tomllib.TOMLDecodeError as error:
        raise ConfigError(f"{path} is not TOML: {error}.{lookalike(text, error)}") from error
    except (ValueError, RecursionError) as error:
        raise ConfigError(f"{path} holds a number that is too long, or brackets that are nested too deep.") from error
    return shaped(path, table, shape)


def shaped(path: Path, table: dict[str, Any], shape: type[T]) -> T:
    """Paths in the table are relative to the folder of the file that it came from."""
    folder = path.resolve().parent

    def relative(kind: type, value: Any) -> Any:
        if not isinstance(value, str):
            raise TypeError("Expected `str`")
        return Secret(value, folder) if kind is Secret else folder / value

    def convert(value: Any, expected: Any) -> Any:
        return msgspec.convert(value, expected, dec_hook=relative)

    refuse(path, mistakes(table, shape, convert))
    result: T = convert(table, shape)
    return result


def refuse(path: Path, found: list[str]) -> None:
    if found:
        raise ConfigError("\n".join(f"{path}: {mistake}" for mistake in found))


def _contradictions(config: Config) -> Iterator[str]:
    for name, uses in Counter(config.node_names()).items():
        if uses > 1:
            yield f"{uses} nodes are named `{name}`. A name is a node's identity, so give each its own."
    for name, place in config.places.items():
        if place.buckets() and not place.blobs:
            yield f"`places.{name}.blobs` is missing. Move the first shard's `blobs` there."
        if not place.keepers:
            yield f"`places.{name}.keepers` is empty. Add one keeper, or three."
        for role, nodes in place.nodes().items():
            for node_name, node in nodes.items():
                if not all(0 < int(at.rpartition(":")[2]) < 1 << 16 for at in (node.address, node.http) if at):
                    yield f"`places.{name}.{role}s.{node_name}` has a port outside 1 to 65535."
    if config.gateway.caches and sorted(config.gateway.caches) != config.sites:
        yield f"`gateway.caches` must name {' and '.join(config.sites)}, and nothing else."
    for name, hook in config.hooks.items():
        if hook.health and sorted(hook.health) != config.sites:
            yield f"`hooks.{name}.health` must name {' and '.join(config.sites)}, and nothing else."
    for name, source in config.adopt.buckets.items():
        if name not in config.kinds or config.kinds[name].body != "blobs":
            yield f'`adopt.buckets.{name}` needs a kind of that name. Add `{name} = {{ body = "blobs" }}` to `kinds`.'
        if source.site not in config.sites:
            yield f"`adopt.buckets.{name}.site` must be {' or '.join(config.sites)}."
        elif any(blobs.bucket == source.bucket for blobs in config.places[source.site].buckets().values()):
            yield f"`adopt.buckets.{name}.bucket` is the harness's own. Give `places.{source.site}.blobs` a new one."
    for name, kind in config.kinds.items():
        if name.startswith(TABLE):
            yield f"`kinds.{name}` begins with `{TABLE}`, as only adopted tables do. List those in `adopt.tables`."
        for site in config.sites:
            if kind.body and getattr(config.places[site], kind.body) is None:
                yield f"`kinds.{name}.body` is `{kind.body}`, but there is no `places.{site}.{kind.body}`. Add it."
