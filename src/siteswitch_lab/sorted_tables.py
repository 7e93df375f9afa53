"""Builds a Cassandra node's share of the preloaded content as files, before the node first starts.

Sent through the cluster, each page would cost six synced writes and as many messages.
"""

import multiprocessing
import struct
import subprocess
import tempfile
from array import array
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import chain
from pathlib import Path
from typing import IO

from siteswitch.runtime.batcher import batches
from siteswitch.stores.cassandra.bodies import TABLES, table_id
from siteswitch.stores.cassandra.timestamps import PLAIN
from siteswitch.stores.object_names import name_of
from siteswitch_lab import seed
from siteswitch_lab.configs import KEYSPACE
from siteswitch_lab.errors import LabError
from siteswitch_lab.plan import cores

_TABLE = "bodies_v1"
_LEAST_PART = 50_000
_SOURCE = Path(__file__).with_name("SortedTables.java")
FOLDER = Path("data", KEYSPACE, f"{_TABLE}-{table_id(KEYSPACE, _TABLE).hex}")
"""Within the node's disk. The node takes up what it finds there when the table is created."""


def build(java: list[str], folder: Path, pages: int, after: int, through: int) -> None:
    """Write the pages whose tokens are in this range of the ring, as a table for each core. They do not overlap."""
    with tempfile.TemporaryFile() as listed:
        _feed([*java, str(_SOURCE), "owned", str(pages), str(after), str(through)], [], listed)
        listed.seek(0)
        owned = array("q", map(int, listed))
    folder.mkdir(parents=True)
    parts = batches(owned, max(_LEAST_PART, -(-len(owned) // cores())))
    with ProcessPoolExecutor(len(parts) or 1, multiprocessing.get_context("spawn")) as pool:
        list(pool.map(partial(_write, java, folder), range(1, len(parts) + 1), parts))


def _write(java: list[str], folder: Path, number: int, pages: Iterable[int]) -> None:
    table = f"CREATE TABLE {KEYSPACE}.{_TABLE} ({TABLES[_TABLE]})"
    insert = f"INSERT INTO {KEYSPACE}.{_TABLE} (name, part, parts, bytes) VALUES (?, 0, 1, ?) USING TIMESTAMP {PLAIN}"
    rows = (_framed(_name(i), seed.page_html(i)) for i in pages)
    with tempfile.TemporaryDirectory(dir=folder.parent) as draft:
        _feed([*java, str(_SOURCE), "write", draft, table, insert], chain(rows, [_framed(b"", b"")]), None)
        for file in Path(draft).iterdir():
            format_, _, rest = file.name.split("-", 2)
            file.rename(folder / f"{format_}-{number}-{rest}")


def _name(i: int) -> bytes:
    return name_of(seed.page_name(i)).encode()


def _framed(name: bytes, body: bytes) -> bytes:
    return struct.pack(">H", len(name)) + name + struct.pack(">I", len(body)) + body


def _feed(command: list[str], chunks: Iterable[bytes], output: IO[bytes] | None) -> None:
    with subprocess.Popen(command, 1 << 16, stdin=subprocess.PIPE, stdout=output or subprocess.DEVNULL) as process:
        assert process.stdin
        process.stdin.writelines(chunks)
    if process.returncode:
        raise LabError(f"Cassandra's files could not be built: Java ended with exit code {process.returncode}.")
