"""What the clients ask for: the mix of writes and the keys that they touch. No I/O."""

import itertools
import random
from dataclasses import dataclass
from typing import Literal

from siteswitch_lab.judge.record import Key, Kind

_GOLDEN = 0.6180339887498949


def key_at(kind: Kind, number: int) -> Key:
    return kind, f"{'Page' if kind == 'page' else 'File'}-{number}"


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
    stray_share: float = 0.05  # Sent to the site that the client does not believe to be the writer.
    max_seconds: float = 1800
    max_writes: int = 4_000_000
    seed: int = 0

    def keys(self) -> list[Key]:
        return [key_at("page", n) for n in self.pages] + [key_at("media", n) for n in self.files]


class Chooser:
    """One worker's share of a workload."""

    def __init__(self, workload: Workload, worker: int, workers: int) -> None:
        self._workload = workload
        self.random = random.Random(f"{workload.seed}/{worker}")
        self._phase = self.random.random()
        self._numbers: dict[Kind, range] = {"page": workload.pages, "media": workload.files}
        self._weights = {
            kind: list(itertools.accumulate(rank ** -(workload.zipf or 0) for rank in range(1, len(numbers) + 1)))
            for kind, numbers in self._numbers.items()
        }
        self._unwritten = {kind: itertools.cycle(numbers[worker::workers]) for kind, numbers in self._numbers.items()}

    def next_write(self) -> tuple[Literal["PUT", "DELETE"], Key]:
        # Kinds are spread evenly, not drawn: a chance gap between two deletes would be measured as a pause.
        self._phase = (self._phase + _GOLDEN) % 1
        deleting = self._phase < self._workload.delete_share
        uploading = self._phase > 1 - self._workload.file_share
        kind = self._any_kind() if deleting else "media" if uploading else "page"
        key = self._drawn(kind) if self._workload.zipf is not None else key_at(kind, next(self._unwritten[kind]))
        return ("DELETE" if deleting else "PUT"), key

    def next_read(self) -> Key:
        return self._drawn(self._any_kind())

    def listed_files(self) -> tuple[str, ...]:
        count = self.random.randint(1, 3) if self.chance(self._workload.listing_share) else 0
        return tuple(dict.fromkeys(self._drawn("media")[1] for _ in range(count)))

    def chance(self, share: float) -> bool:
        return self.random.random() < share

    def _any_kind(self) -> Kind:
        return "media" if self.chance(self._workload.file_share * 2) else "page"

    def _drawn(self, kind: Kind) -> Key:
        return key_at(kind, self.random.choices(self._numbers[kind], cum_weights=self._weights[kind])[0])
