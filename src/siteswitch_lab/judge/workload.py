"""What the clients ask for: the mix of writes, their sizes and the keys that they touch. No I/O."""

import itertools
import math
import random
from collections import deque
from dataclasses import dataclass, replace
from statistics import NormalDist
from typing import Any, Literal

from siteswitch_lab.judge.bodies import FILE_BYTES, PAGE_BYTES
from siteswitch_lab.judge.client import TIMEOUT_SECONDS
from siteswitch_lab.judge.record import Key, Kind
from siteswitch_lab.judge.zipf import Zipf

_GOLDEN = 0.6180339887498949
_RECENT_KEYS = 200
_LINK_SHARES = {"heavy": 0.6, "surging": 0.6}


def key_at(kind: Kind, number: int) -> Key:
    return kind, f"{'Page' if kind == 'page' else 'File'}-{number}"


@dataclass(frozen=True)
class Sizes:
    """A log-normal distribution of bytes, with anything larger than `most` cut down to it."""

    median: int
    sigma: float = 0
    most: int = 2 << 20

    def draw(self, dice: random.Random) -> int:
        return min(self.most, math.ceil(self.median * dice.lognormvariate(0, self.sigma)))

    @property
    def mean(self) -> float:
        if not self.sigma:
            return self.median
        cut, below = math.log(self.most / self.median) / self.sigma, NormalDist().cdf
        return self.median * math.exp(self.sigma**2 / 2) * below(cut - self.sigma) + self.most * below(-cut)


@dataclass(frozen=True)
class Surges:
    """The rate is so many times higher at the end of each period."""

    times: float = 1
    seconds: float = 15
    period_seconds: float = 40

    def times_at(self, seconds: float) -> float:
        return self.times if seconds % self.period_seconds >= self.period_seconds - self.seconds else 1


@dataclass(frozen=True)
class Workload:
    """The defaults are the standard load."""

    pages: range
    files: range
    writes_per_second: float = 2000
    reads_per_write: float = 0.5  # Besides those that follow an acknowledged write or delete.
    file_share: float = 0.05
    delete_share: float = 0.05
    listing_share: float = 0.1  # Of pages: they list one to three files.
    zipf: float | None = 0.8  # None: each key is written once, in order.
    conditional_share: float = 0.0
    idempotent_share: float = 0.0  # These are resent when unanswered, and sometimes when acknowledged.
    prompt_resends: int = 0  # Above 0, those and reads are instead resent at once when they fail, so many times.
    patience_seconds: float = TIMEOUT_SECONDS
    stray_share: float = 0.05  # Sent to the site that the client does not believe to be the writer.
    writes_per_process: float = 500  # What one of the clients' processes can send, with the reads that go with them.
    max_seconds: float = 1800
    max_writes: int = 4_000_000
    seed: int = 0
    page_sizes: Sizes = Sizes(PAGE_BYTES)
    file_sizes: Sizes = Sizes(FILE_BYTES)
    file_read_share: float | None = None  # None: twice the files' share of the writes.
    recent_share: float = 0.0  # Of reads and of listed files: they are of a key that was just written.
    reads_before_editing: bool = False  # Otherwise a conditional write expects the version that was last seen, if any.
    lag_seconds: tuple[float, float] | None = None  # Rows, content and blobs each lag by a time in this range.
    mbit: float | None = None  # The link's cap and round trip, if they are not to stay the lab's.
    rtt_ms: float | None = None
    on_loaded_keys: bool = False  # Too many to read first. A key that no run has written is as the lab loaded it.
    surges: Surges = Surges()
    dense_text: bool = False
    held_mib: int | None = None  # The pages that a web process may hold, if that is not to stay the lab's.

    @property
    def bytes_per_second(self) -> float:
        """What it takes to send each text, its HTML and each file once."""
        page_share = 1 - self.file_share - self.delete_share
        return self.writes_per_second * (2 * page_share * self.page_sizes.mean + self.file_share * self.file_sizes.mean)

    def keys(self) -> list[Key]:
        return [key_at("page", n) for n in self.pages] + [key_at("media", n) for n in self.files]


_STANDARD = Workload(range(0), range(0))
_ROUGH = replace(
    _STANDARD,
    page_sizes=Sizes(PAGE_BYTES, 0.8),
    file_sizes=Sizes(FILE_BYTES, 0.8),
    listing_share=0.7,
    conditional_share=1 / 3,
    reads_before_editing=True,
    recent_share=0.5,
    lag_seconds=(0.5, 3),
)
_HEAVY = replace(
    _ROUGH,
    writes_per_second=400,
    page_sizes=Sizes(12_000, 1.3),
    file_sizes=Sizes(300_000, 1.3, 30_000_000),
    file_share=0.02,
    file_read_share=0.4,
)
_PEAK = replace(
    _HEAVY,
    writes_per_second=600,
    writes_per_process=75,
    reads_per_write=4,
    file_read_share=0.02,
    idempotent_share=0.5,
    prompt_resends=2,
    patience_seconds=5,
)
_SURGING = replace(
    _PEAK,
    writes_per_second=400,
    writes_per_process=50,
    file_read_share=0.1,
    lag_seconds=(1, 4),
    surges=Surges(1.5),
    dense_text=True,
    held_mib=16,
)
LOADS = {"standard": _STANDARD, "rough": _ROUGH, "heavy": _HEAVY, "peak": _PEAK, "surging": _SURGING}


def named_load(name: str, pages: int, files: int, rate: float, **changes: Any) -> Workload:
    """One of `LOADS`, over so many keys. The heavy and surging loads cap the link in proportion to their rates."""
    load = replace(LOADS[name], pages=range(pages), files=range(files), writes_per_second=rate, **changes)
    share = _LINK_SHARES.get(name)
    return replace(load, mbit=round(load.bytes_per_second / 125_000 / share, 1)) if share else load


class Chooser:
    """One worker's share of a workload."""

    def __init__(self, workload: Workload, worker: int, workers: int) -> None:
        self._workload = workload
        self.random = random.Random(f"{workload.seed}/{worker}")
        self._phase = self.random.random()
        self._numbers: dict[Kind, range] = {"page": workload.pages, "media": workload.files}
        self._ranks = {kind: Zipf(len(numbers), workload.zipf or 0) for kind, numbers in self._numbers.items()}
        self._unwritten = {kind: itertools.cycle(numbers[worker::workers]) for kind, numbers in self._numbers.items()}
        self._recent = {kind: deque[Key](maxlen=_RECENT_KEYS) for kind in self._numbers}

    def next_write(self) -> tuple[Literal["PUT", "DELETE"], Key]:
        # Kinds are spread evenly, not drawn: a chance gap between two deletes would be measured as a pause.
        self._phase = (self._phase + _GOLDEN) % 1
        deleting = self._phase < self._workload.delete_share
        uploading = self._phase > 1 - self._workload.file_share
        kind = self._any_kind() if deleting else "media" if uploading else "page"
        key = self._drawn(kind) if self._workload.zipf is not None else key_at(kind, next(self._unwritten[kind]))
        return ("DELETE" if deleting else "PUT"), key

    def next_read(self) -> Key:
        share = self._workload.file_read_share
        return self._wanted(self._any_kind() if share is None else "media" if self.chance(share) else "page")

    def size_of(self, kind: Kind) -> int:
        return (self._workload.page_sizes if kind == "page" else self._workload.file_sizes).draw(self.random)

    def note_written(self, key: Key) -> None:
        self._recent[key[0]].append(key)

    def listed_files(self) -> tuple[str, ...]:
        count = self.random.randint(1, 3) if self.chance(self._workload.listing_share) else 0
        return tuple(dict.fromkeys(self._wanted("media")[1] for _ in range(count)))

    def chance(self, share: float) -> bool:
        return self.random.random() < share

    def _any_kind(self) -> Kind:
        return "media" if self.chance(self._workload.file_share * 2) else "page"

    def _wanted(self, kind: Kind) -> Key:
        recent = self._recent[kind]
        return self.random.choice(recent) if recent and self.chance(self._workload.recent_share) else self._drawn(kind)

    def _drawn(self, kind: Kind) -> Key:
        return key_at(kind, self._numbers[kind][self._ranks[kind].rank(self.random.random())])
