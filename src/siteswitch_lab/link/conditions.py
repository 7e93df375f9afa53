"""The state of the link, as commands set it and the relay reads it."""

from pathlib import Path
from typing import Annotated, Literal, get_args

import msgspec
from msgspec import Meta, Struct, field

from siteswitch_lab.folder import Folder

Store = Literal["rows", "content", "blobs", "cache"]
STORES: tuple[Store, ...] = get_args(Store)
COPIED_STORES: tuple[Store, ...] = ("rows", "content", "blobs")
SOCKET_NAME = "link.socket"

Milliseconds = Annotated[float, Meta(ge=0, le=60_000)]


class Conditions(Struct, kw_only=True):
    format: Literal[1] = 1
    rtt_ms: Milliseconds = 0
    jitter_ms: Milliseconds = 0
    """A random extra of up to this much on the round trip."""
    mbit: Annotated[float, Meta(ge=0.001, le=1_000_000)] = 1_000_000
    cuts: set[tuple[str, str]] = field(default_factory=set)
    """(sender, receiver)"""
    lags: dict[Store, Annotated[float, Meta(ge=0, le=1_000_000)]] = field(default_factory=dict)
    stalls: set[Store] = field(default_factory=set)


def path_of(folder: Folder) -> Path:
    return folder.run / "link.json"


def read(folder: Folder) -> Conditions:
    path = path_of(folder)
    return msgspec.json.decode(path.read_bytes(), type=Conditions) if path.exists() else Conditions()
