"""A large run's record as one small file, which loses nothing.

Millions of calls take a gigabyte as JSON. Here each field is a column. Times and versions are differences, and a read
points to the write that it saw.
"""

import os
import tempfile
import zipfile
from bisect import bisect
from collections import defaultdict
from collections.abc import Sequence
from itertools import islice
from operator import attrgetter
from pathlib import Path
from typing import Any

import numpy as np
import zstandard
from msgspec import msgpack

from siteswitch_lab.judge import record
from siteswitch_lab.judge.loaded import as_loaded
from siteswitch_lab.judge.record import Call, Key, RecordError
from siteswitch_lab.judge.workload import key_at

_BESIDE_CALLS = ("steps.jsonl", "phases.jsonl", "warnings.jsonl", "machines.jsonl", "run.json", "hosts.toml")
_TIMES = ("start", "sent", "end")
_RISING = ("write", "version")
_NUMBERS = ("key", "size", "status", "listed", "source", "expects")
_NO_SOURCE, _LOADED = 0, 1
_UNCONDITIONAL = -2

Columns = dict[str, Any]


class _Sources:
    """What a call may have seen: the key as loaded, or a put that is counted back from the call's end."""

    def __init__(self, writes: list[Call], listable_files: int) -> None:
        self._listable_files, self._places = listable_files, dict[tuple[str, int], int]()
        self._puts: defaultdict[Key, list[Call]] = defaultdict(list)
        for put in sorted((c for c in writes if c.method == "PUT" and c.acknowledged), key=attrgetter("sent")):
            self._places[put.key, put.version] = len(puts := self._puts[put.kind, put.key])
            puts.append(put)

    def find(self, call: Call, version: int) -> tuple[int, Call]:
        place = self._places.get((call.key, version))
        if place is None or (back := self._sent_before(call) - place) < 1:
            return _LOADED, self.get(call, _LOADED)
        return _LOADED + back, self._puts[call.kind, call.key][place]

    def get(self, call: Call, number: int) -> Call:
        if number == _LOADED:
            return as_loaded((call.kind, call.key), self._listable_files)
        return self._puts[call.kind, call.key][self._sent_before(call) - number + _LOADED]

    def _sent_before(self, call: Call) -> int:
        return bisect(self._puts[call.kind, call.key], call.end, key=attrgetter("sent"))


def write(folder: Path, archive: Path) -> None:
    recorded = record.load(folder) if (folder / "steps.jsonl").exists() else record.Record([], [])
    writes = [call for call in recorded.calls if call.method != "GET"]
    reads = [call for call in recorded.calls if call.method == "GET"]
    listable_files = next((step.result["listable_files"] for step in recorded.steps if step.role == "plan"), 0)
    sources = _Sources(writes, listable_files)
    members = {name: (folder / name).read_bytes() for name in _BESIDE_CALLS if (folder / name).exists()}
    members["calls"] = msgpack.encode([listable_files, _columns(writes, sources), _columns(reads, sources)])
    draft = archive.with_name(f"{archive.name}.draft")
    with zipfile.ZipFile(draft, "w") as zipped:
        for name, content in members.items():
            zipped.writestr(f"{name}.zst", zstandard.ZstdCompressor(16, threads=-1).compress(content))
    draft.replace(archive)


def write_so_far(folder: Path, archive: Path) -> None:
    """Of a run that goes on, in a process that gives way to its load."""
    os.nice(19)
    with tempfile.TemporaryDirectory(dir=folder.parent) as copy:
        for path in folder.iterdir():
            content = path.read_bytes()
            Path(copy, path.name).write_bytes(content[: content.rfind(b"\n") + 1] if ".jsonl" in path.name else content)
        write(Path(copy), archive)


def read(archive: Path, folder: Path) -> None:
    """Make the record's folder again."""
    try:
        with zipfile.ZipFile(archive) as zipped:
            for name in (name for name in _BESIDE_CALLS if f"{name}.zst" in zipped.namelist()):
                (folder / name).write_bytes(zstandard.decompress(zipped.read(f"{name}.zst")))
            listable_files, of_writes, of_reads = msgpack.decode(zstandard.decompress(zipped.read("calls.zst")))
    except (zipfile.BadZipFile, KeyError, zstandard.ZstdError) as error:
        raise RecordError(f"{archive} is not a whole record: {error}") from error
    writes, reads = _calls(of_writes), _calls(of_reads)
    sources = _Sources(writes, listable_files)
    for call, number in zip(writes + reads, of_writes["source"] + of_reads["source"], strict=True):
        if number != _NO_SOURCE:
            source = sources.get(call, number)
            if call.method != "GET":
                call.expects = source.version
            else:
                call.write, call.version = source.write, source.version
                call.media = None if call.media is None else source.media
    record.append(folder / "calls-all.jsonl", writes + reads, Call)


def _refer(call: Call, sources: _Sources) -> int:
    """Blank what the call repeats from a source, and return that source's number."""
    if call.method != "GET" and call.expects is not None:
        number, source = sources.find(call, call.expects)
        if source.version == call.expects:
            call.expects = None
            return number
    elif call.method == "GET" and call.status == 200:
        number, source = sources.find(call, call.version)
        if (source.version, source.write) == (call.version, call.write) and call.media in (None, source.media):
            call.write = call.version = -1
            call.media = call.media and ()
            return number
    return _NO_SOURCE


def _columns(calls: list[Call], sources: _Sources) -> Columns:
    columns: Columns = {"source": [_refer(call, sources) for call in calls]}
    columns |= {name: list(map(attrgetter(name), calls)) for name in Call.__struct_fields__}
    columns["key"] = list(map(_number, columns["key"]))
    columns["listed"] = [_number(name) for names in columns["media"] for name in names or ()]
    columns["media"] = [None if names is None else len(names) for names in columns["media"]]
    columns["expects"] = [_UNCONDITIONAL if version is None else version for version in columns["expects"]]
    start, sent, end = (np.rint(np.array(columns[name]) * 1e6).astype(np.int64) for name in _TIMES)
    columns |= {"start": np.diff(start, prepend=0), "sent": sent - start, "end": end - sent}
    columns |= {name: np.diff(np.array(columns[name], np.int64), prepend=0) for name in _RISING}
    return columns | {name: _to_planes(columns[name]) for name in (*_TIMES, *_RISING, *_NUMBERS)}


def _calls(columns: Columns) -> list[Call]:
    times = np.cumsum([_from_planes(columns["start"]).cumsum(), *(_from_planes(columns[n]) for n in _TIMES[1:])], 0)
    columns |= dict(zip(_TIMES, (times / 1e6).tolist(), strict=True))
    columns |= {name: _from_planes(columns[name]).cumsum().tolist() for name in _RISING}
    columns |= {name: _from_planes(columns[name]).tolist() for name in _NUMBERS}
    listed = (key_at("media", number)[1] for number in columns["listed"])
    columns["media"] = [None if count is None else tuple(islice(listed, count)) for count in columns["media"]]
    columns["key"] = [key_at(*key)[1] for key in zip(columns["kind"], columns["key"], strict=True)]
    columns["expects"] = [None if version == _UNCONDITIONAL else version for version in columns["expects"]]
    return list(map(Call, *(columns[name] for name in Call.__struct_fields__)))


def _number(name: str) -> int:
    return int(name.partition("-")[2])


def _to_planes(numbers: Sequence[int]) -> bytes:
    """All the lowest bytes, then all the next, with the sign in the lowest bit. The high ones are then runs of 0."""
    signed = np.array(numbers, "<i8")
    return np.asarray((signed << 1) ^ (signed >> 63)).view(np.uint8).reshape(-1, 8).T.tobytes()


def _from_planes(planes: bytes) -> np.ndarray:
    folded = np.frombuffer(planes, np.uint8).reshape(8, -1).T.copy().view("<u8").ravel()
    return np.asarray((folded >> 1).astype(np.int64) ^ -(folded & 1).astype(np.int64))
