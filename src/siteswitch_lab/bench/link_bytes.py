"""The bytes that cross a lab's link, by store and direction, beside those that the clients wrote."""

import time
from bisect import bisect
from collections import Counter
from contextlib import suppress
from typing import Any

from siteswitch_lab.bench.sampler import Sampler
from siteswitch_lab.errors import LabError
from siteswitch_lab.judge.record import Record
from siteswitch_lab.lab import Lab
from siteswitch_lab.link.control import Traffic

SAMPLE_SECONDS = 0.25
MOVES = ("switch", "failover", "rejoin")


class LinkBytes(Sampler):
    """A lab that is spread over machines has no link of its own, and gives no figures."""

    def __init__(self, lab: Lab) -> None:
        super().__init__(SAMPLE_SECONDS)
        self._lab = lab
        self._samples: list[tuple[float, Traffic]] = []

    def sample(self) -> None:
        with suppress(LabError, OSError):
            self._samples.append((time.monotonic(), self._lab.traffic()))

    def figures(self, record: Record, origin: float) -> dict[str, Any]:
        """`link_bytes` run from the first write until the standby has caught up with the last, in `link_seconds`."""
        puts = [call for call in record.calls if call.method == "PUT" and call.acknowledged and not call.attempt]
        if not (puts and self._samples):
            return {}
        start = min(call.start for call in puts)
        end = next((step.start for step in record.steps if step.name == "closing"), record.steps[-1].end)
        carried = self._between(origin + start, origin + end)
        pages, files = (sum(call.size for call in puts if call.kind == kind) for kind in ("page", "media"))
        written = {"rows": pages, "content": pages, "blobs": files}  # The HTML is within 2% of the text's size.
        total = sum(map(Counter, carried.values()), Counter[str]())
        ratios = {store: round(total[store] / size, 2) for store, size in written.items() if size}
        if pages + files:
            ratios["all"] = round(total.total() / sum(written.values()), 2)
        moves = [step for step in record.steps if step.role == "command" and step.name in MOVES]
        return {
            "written_bytes": written,
            "link_bytes": carried,
            "link_seconds": round(end - start, 1),
            "link_bytes_over_written": ratios,
            "link_bytes_by_command": [
                {"command": step.name, **self._between(origin + step.start, origin + step.end)} for step in moves
            ],
        }

    def _between(self, start: float, end: float) -> Traffic:
        """From the last sample before `start` to the first after `end`."""
        first, last = (bisect(self._samples, moment, key=lambda sample: sample[0]) for moment in (start, end))
        before, after = self._samples[max(0, first - 1)][1], self._samples[min(last, len(self._samples) - 1)][1]
        return {way: dict(Counter(carried) - Counter(before.get(way))) for way, carried in after.items()}
