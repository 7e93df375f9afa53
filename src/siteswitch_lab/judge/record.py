"""The record of a run: every request with its answer, and every command and fault, all on one monotonic clock.

On disk it is a folder of JSON Lines files. Each begins with a header that gives the format's version and the fields.
"""

import zlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

FORMAT = 1

Method = Literal["GET", "PUT", "DELETE"]
Kind = Literal["page", "media", "row"]  # A row is one of an adopted table that clients do not address.
Key = tuple[Kind, str]
Phase = Literal["opening", "load", "survey", "closing", "resolved"]

# A version is one number that orders as (epoch, sequence) and can be read by eye.
EPOCH_STRIDE = 10**12
NO_VERSION = -1

# Statuses of requests that got no HTTP answer.
NO_ANSWER = 0
NOT_CONNECTED = -1
SHED = -2  # The generator's own bound on requests in flight was reached.

# Bodies that are no write of the generator's.
SEED = 0
UNTRACED = -1


class RecordError(Exception):
    """A folder does not hold a record that this version can read."""


def parse_version(text: str) -> int:
    epoch, _, sequence = text.strip('"').partition("-")
    if not (epoch.isdecimal() and sequence.isdecimal()) or int(sequence) >= EPOCH_STRIDE:
        return NO_VERSION
    return int(epoch) * EPOCH_STRIDE + int(sequence)


def show_version(version: int) -> str:
    return "none" if version == NO_VERSION else "{}-{}".format(*divmod(version, EPOCH_STRIDE))


def epoch_of(version: int) -> int:
    return version // EPOCH_STRIDE


class Call(msgspec.Struct, array_like=True, gc=False):
    """One request and its answer. A write that followed redirects is one call."""

    method: Method
    kind: Kind
    key: str
    site: str  # Where the last hop went.
    phase: Phase = "load"
    start: float = 0.0  # When it was due, so that a stalled client cannot hide a stalled server.
    sent: float = 0.0  # When the last hop left.
    end: float = 0.0
    status: int = NO_ANSWER
    write: int = UNTRACED  # The write that this is, or that the body read came from.
    version: int = NO_VERSION
    epoch: int | None = None
    media: tuple[str, ...] | None = None
    expects: int | None = None  # If-Match, or NO_VERSION for If-None-Match: *.
    attempt: int = 0  # Above 0, a resend under the same idempotency key.
    redirects: int = 0
    flaw: str = ""  # What is wrong with the answer in itself.
    size: int = 0  # Of the text or file that was put. 0 is the standard load's.
    serial: int | None = None  # What a site on adopted tables drew from a sequence for this write.
    cached_at: float | None = None  # When a Django site made the cache entry that it read.
    bare: bool = False  # The site said that none of this write's data is in the journal.
    carried: bool = False  # The site said that all of it is.
    forwarded: bool = False  # The site said that the standby has it.
    reason: str = ""  # What the site gave for failing a write.

    @property
    def acknowledged(self) -> bool:
        return 200 <= self.status < 300

    @property
    def refused(self) -> bool:
        return self.status < 0 or 300 <= self.status < 500 or self.status == 503

    def cell(self, of: int) -> int:
        return zlib.crc32(f"{self.kind}/{self.key}".encode()) % of


class Finding(msgspec.Struct, gc=False):
    """One line of `siteswitch report`."""

    kind: Kind
    key: str
    version: str
    finding: str
    state: str
    note: str = ""


class Step(msgspec.Struct):
    """Something that was done to the site, or asked of it, by other means than Lorewiki's HTTP."""

    role: Literal["command", "fault", "survey", "sample", "expectation", "premise", "plan", "planted", "comparison"]
    name: str
    args: list[str]
    start: float
    end: float
    exit_code: int = 0
    result: dict[str, Any] = {}
    findings: list[Finding] = []

    def __str__(self) -> str:
        return " ".join([self.name, *self.args])


@dataclass
class Record:
    calls: list[Call]
    steps: list[Step]

    @property
    def cells(self) -> int:
        """Only a large run's plan says, and any other has 0."""
        return next((int(step.result.get("cells", 0)) for step in self.steps if step.role == "plan"), 0)

    def commands(self, name: str) -> list[Step]:
        """Those that could change something: not dry runs."""
        return [s for s in self.steps if s.role == "command" and s.name == name and "--dry-run" not in s.args]


Entry = TypeVar("Entry", Call, Step)


def append(path: Path, entries: Iterable[Entry], entry_type: type[Entry]) -> None:
    encoder = msgspec.json.Encoder()
    with path.open("ab") as file:
        if file.tell() == 0:
            file.write(encoder.encode_lines([{"format": FORMAT, "fields": entry_type.__struct_fields__}]))
        file.write(encoder.encode_lines(entries))


def _read(path: Path, entry_type: type[Entry]) -> Iterator[Entry]:
    try:
        with path.open("rb") as file:
            found = msgspec.json.decode(file.readline(), type=dict[str, Any]).get("format")
            if found != FORMAT:
                raise RecordError(f"{path} is in format {found}; this checker reads format {FORMAT}.")
            yield from msgspec.json.Decoder(entry_type).decode_lines(file.read())
    except (OSError, msgspec.DecodeError) as error:
        raise RecordError(f"{path} cannot be read as a record: {error}") from error


def load(folder: Path) -> Record:
    steps = sorted(_read(folder / "steps.jsonl", Step), key=lambda step: step.start)
    return Record([call for path in sorted(folder.glob("calls-*.jsonl")) for call in _read(path, Call)], steps)


class Tail:
    """The calls of a run's load, as they are written."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._read_to = folder, dict[Path, int]()

    def new_writes(self) -> Iterator[Call]:
        decoder = msgspec.json.Decoder(Call)
        for path in self._folder.glob("calls-load*.jsonl"):
            with path.open("rb") as file:
                file.seek(self._read_to.get(path) or len(file.readline()))
                start, lines = file.tell(), file.read()
            if whole := lines.rfind(b"\n") + 1:
                self._read_to[path] = start + whole
                yield from (call for call in decoder.decode_lines(lines[:whole]) if call.method != "GET")
