"""Writes a Garage node's files straight into an index of its own format, with their Merkle tree.

Garage 2 keeps a file of under 3 KB inside the object's entry. Each node of a cluster writes the same bytes, so their
trees agree, and a node that is later wiped is refilled from the others as usual.
"""

import hashlib
import tempfile
from collections.abc import Iterable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import lmdb
from msgspec import msgpack

from siteswitch_lab import seed
from siteswitch_lab.loading.makers import ahead, makers
from siteswitch_lab.loading.shares import Numbers

_OBJECTS, _TREE, _UNHASHED = b"object:table", b"object:merkle_tree", b"object:merkle_todo"
_FORMAT = b"G2s3ob"
_UPLOADED_MS = 1_700_000_000_000
_PLAIN: object = {"Plaintext": {"inner": {"headers": [], "checksum": None, "checksum_type": None}}}
_PER_TRANSACTION = 20_000

_LEAST_PER_PROCESS = 100_000
_HASH_BYTES = 32

Entry = tuple[bytes, bytes]
_encode = msgpack.Encoder().encode


def _hash(data: bytes) -> bytes:
    return hashlib.blake2b(data).digest()[:_HASH_BYTES]


def _open(folder: Path) -> lmdb.Environment:
    return lmdb.open(str(folder), map_size=1 << 40, max_dbs=100, sync=False, readahead=False)


def build(folder: Path, bucket: bytes, files: Numbers, cores: int) -> None:
    """The files must come in the order of their names, so that the index is only appended to and its pages are full.

    Other processes make the entries, and this one stores them. The tree is a radix tree over the hashes of the keys.
    Its leaves wait on disk, in a file for each first byte.
    """
    processes = max(1, min(cores, len(files) // _LEAST_PER_PROCESS))
    with _open(folder) as index, makers(processes) as pool, ExitStack() as stack:
        waiting = [stack.enter_context(tempfile.TemporaryFile(dir=folder)) for _ in range(256)]
        lengths: list[list[int]] = [[] for _ in waiting]
        batches = (files[n : n + _PER_TRANSACTION].tolist() for n in range(0, len(files), _PER_TRANSACTION))
        for entries, leaves in ahead(pool, processes, partial(_entries, bucket), batches):
            _put(index, _OBJECTS, entries)
            for byte, some in enumerate(leaves):
                lengths[byte].append(waiting[byte].write(some))

        def read_back(byte: int) -> list[bytes]:
            with waiting[byte] as file:
                file.seek(0)
                return list(map(file.read, lengths[byte]))

        branches, children = ahead(pool, processes, partial(_branch, bucket), map(read_back, range(256))), []
        for byte, nodes in enumerate(branches):
            if nodes:
                _put(index, _TREE, nodes)
                children.append((byte, _hash(nodes[0][1])))
        _put(index, _TREE, [(_partition(bucket), _encode({"Intermediate": children}))], append=False)
        index.sync(True)


def take_in(built: Path, live: Path) -> None:
    """Add all that a stopped node holds to a built index. Garage hashes the objects among that when it next starts."""
    with _open(built) as index, _open(live) as source:
        with source.begin() as reading:
            names = [bytes(name) for name in reading.cursor().iternext(values=False)]
        unhashed = index.open_db(_UNHASHED)
        for name in (name for name in names if name not in (_TREE, _UNHASHED)):
            theirs, ours = source.open_db(name), index.open_db(name)
            with source.begin(theirs) as reading, index.begin(ours, write=True) as writing:
                for key, value in reading.cursor():
                    if writing.put(key, value, overwrite=False) and name == _OBJECTS:
                        writing.put(key, _hash(value), db=unhashed)
        index.sync(True)


def etag_of(data: bytes) -> str:
    return hashlib.md5(data).hexdigest()


def _entries(bucket: bytes, numbers: list[int]) -> tuple[list[Entry], list[bytes]]:
    """These files' entries, and their leaves for each first byte."""
    meta = {"size": 0, "etag": "", "encryption": _PLAIN}
    inline: list[object] = [meta, b""]
    version = {"uuid": b"", "timestamp": _UPLOADED_MS, "state": {"Complete": {"Inline": inline}}}
    whole = {"bucket_id": bucket, "key": "", "versions": [version]}
    entries, leaves = [], [list[bytes]() for _ in range(256)]
    for number in numbers:
        whole["key"] = name = seed.stored_file_name(number)
        inline[1] = data = seed.file_bytes(number)
        meta["etag"] = etag = etag_of(data)
        meta["size"], version["uuid"] = len(data), etag.encode()
        entries.append(entry := (bucket + name.encode(), _FORMAT + _encode(whole)))
        leaf = _leaf(*entry)
        leaves[leaf[0]].append(leaf)
    return entries, list(map(_encode, leaves))


def _put(index: lmdb.Environment, name: bytes, entries: list[Entry], append: bool = True) -> None:
    with index.begin(index.open_db(name), write=True) as writing:
        given, added = writing.cursor().putmulti(entries, append=append)
        assert given == added, "an entry was out of order"


def _leaf(key: bytes, value: bytes) -> bytes:
    return _hash(key) + _hash(value) + key


def _partition(bucket: bytes) -> bytes:
    return b"\0" + bucket[:1]


def tree_of(bucket: bytes, entries: Iterable[Entry]) -> list[Entry]:
    """All the nodes of the tree of a few entries."""
    return _nodes(_partition(bucket), sorted(_leaf(*entry) for entry in entries), 0)


def _branch(bucket: bytes, encoded: list[bytes]) -> list[Entry]:
    leaves = sorted(leaf for some in encoded for leaf in msgpack.decode(some))
    return _nodes(_partition(bucket), leaves, 1) if leaves else []


def _nodes(partition: bytes, leaves: list[bytes], depth: int) -> list[Entry]:
    """The subtree of sorted leaves that share their first `depth` bytes, in the order of the nodes' keys."""
    first = leaves[0]
    if len(leaves) == 1:
        key, value_hash = first[2 * _HASH_BYTES :], first[_HASH_BYTES : 2 * _HASH_BYTES]
        return [(partition + first[:depth], _encode({"Leaf": (list(key), value_hash)}))]
    groups: dict[int, list[bytes]] = {}
    for leaf in leaves:
        groups.setdefault(leaf[depth], []).append(leaf)
    children, below = [], []
    for byte, group in groups.items():
        nodes = _nodes(partition, group, depth + 1)
        children.append((byte, _hash(nodes[0][1])))
        below += nodes
    return [(partition + first[:depth], _encode({"Intermediate": children})), *below]
