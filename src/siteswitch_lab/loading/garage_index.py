"""Writes a Garage node's files straight into an index of its own format, with their Merkle tree.

Garage 2 keeps a file of under 3 KB inside the object's entry. Each node of a cluster writes the same bytes, so their
trees agree, and a node that is later wiped is refilled from the others as usual.
"""

import hashlib
import itertools
import pickle
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from pathlib import Path

import lmdb
from msgspec import msgpack

from siteswitch.stores.object_names import name_of
from siteswitch_lab import seed

_OBJECTS, _TREE, _UNHASHED = b"object:table", b"object:merkle_tree", b"object:merkle_todo"
_FORMAT = b"G2s3ob"
_UPLOADED_MS = 1_700_000_000_000
_PLAIN: object = {"Plaintext": {"inner": {"headers": [], "checksum": None, "checksum_type": None}}}
_PER_TRANSACTION = 20_000

Entry = tuple[bytes, bytes]
_Leaf = tuple[bytes, bytes, bytes]
"""The hash of a key, the key, and the hash of its value."""
_encode = msgpack.Encoder().encode


def _hash(data: bytes) -> bytes:
    return hashlib.blake2b(data).digest()[:32]


def _open(folder: Path) -> lmdb.Environment:
    return lmdb.open(str(folder), map_size=1 << 40, max_dbs=100, sync=False, readahead=False)


def build(folder: Path, bucket: bytes, files: Iterable[int]) -> None:
    """The files must come in the order of their names, so that the index is only appended to and its pages are full."""
    with _open(folder) as index, Tree(bucket, folder) as tree:
        _put(index, _OBJECTS, (tree.add(_entry(bucket, number)) for number in files), append=True)
        _put(index, _TREE, tree.nodes())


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


def _entry(bucket: bytes, number: int) -> Entry:
    name, data = name_of(seed.file_name(number)), seed.file_bytes(number)
    etag = hashlib.md5(data).hexdigest()
    state = {"Complete": {"Inline": [{"size": len(data), "etag": etag, "encryption": _PLAIN}, data]}}
    version = {"uuid": etag.encode(), "timestamp": _UPLOADED_MS, "state": state}
    return bucket + name.encode(), _FORMAT + _encode({"bucket_id": bucket, "key": name, "versions": [version]})


def _put(index: lmdb.Environment, name: bytes, entries: Iterator[Entry], append: bool = False) -> None:
    table = index.open_db(name)
    while batch := list(itertools.islice(entries, _PER_TRANSACTION)):
        with index.begin(table, write=True) as writing:
            given, added = writing.cursor().putmulti(batch, append=append)
            assert given == added, "an entry was out of order"


class Tree(ExitStack):
    """A radix tree over the hashes of one bucket's keys. The leaves wait in a file for each first byte."""

    def __init__(self, bucket: bytes, scratch: Path) -> None:
        super().__init__()
        self._partition = b"\0" + bucket[:1]
        self._files = [self.enter_context(tempfile.TemporaryFile(dir=scratch)) for _ in range(256)]  # noqa: SIM115
        self._waiting: list[list[_Leaf]] = [[] for _ in self._files]

    def add(self, entry: Entry) -> Entry:
        key_hash = _hash(entry[0])
        waiting = self._waiting[key_hash[0]]
        waiting.append((key_hash, entry[0], _hash(entry[1])))
        if len(waiting) == 1000:
            pickle.dump(waiting, self._files[key_hash[0]])
            waiting.clear()
        return entry

    def nodes(self) -> Iterator[Entry]:
        """For at least two keys, in the order of the nodes' own keys, except that the root comes last."""
        children = []
        for byte, (file, leaves) in enumerate(zip(self._files, self._waiting, strict=True)):
            end = file.tell()
            file.seek(0)
            while file.tell() < end:
                leaves += pickle.load(file)
            if leaves:
                nodes: list[Entry] = []
                children.append((byte, self._subtree(sorted(leaves), 1, nodes)))
                leaves.clear()
                yield from sorted(nodes)
        yield self._partition, _encode({"Intermediate": children})

    def _subtree(self, leaves: list[_Leaf], depth: int, nodes: list[Entry]) -> bytes:
        """Adds its nodes, and returns its hash."""
        if len(leaves) == 1:
            node = _encode({"Leaf": [list(leaves[0][1]), leaves[0][2]]})
        else:
            groups = itertools.groupby(leaves, lambda leaf: leaf[0][depth])
            children = [(byte, self._subtree(list(group), depth + 1, nodes)) for byte, group in groups]
            node = _encode({"Intermediate": children})
        nodes.append((self._partition + leaves[0][0][:depth], node))
        return _hash(node)
