"""What the clients sent and saw, and the scores. It knows nothing of which system answered."""

import itertools
import math
import re
from collections import Counter, defaultdict
from dataclasses import dataclass

from lorewiki.render import render


@dataclass
class Write:
    number: int
    delete: bool
    start: float
    end: float = math.inf
    outcome: str = "unknown"


@dataclass
class Read:
    key: str
    at_writer: bool
    start: float
    end: float
    status: int
    number: int | None
    """The write whose bytes were served, if any."""


def body_of(key, number):
    return f"Write {number} of {key}. ".encode() * (80 if key.startswith("pages/") else 640)


def trace(key, body, html):
    found = re.match(rb"Write (\d+) ", body)
    whole = found and body == body_of(key, int(found[1])) and html in (None, render(body))
    return int(found[1]) if whole else None


class Record:
    def __init__(self):
        self.writes, self.reads = defaultdict(list), []

    def judge(self, read):
        if read.status not in (200, 404):
            return "unavailable"
        writes = [w for w in self.writes[read.key] if w.outcome in ("acknowledged", "unknown") and w.start < read.end]
        shown = [w for w in writes if (w.delete if read.status == 404 else w.number == read.number)]
        if read.status == 200 and not shown:
            return "wrong_bytes"
        due = [w for w in writes if w.outcome == "acknowledged" and w.end < read.start]
        if not due or (shown and shown[-1].number >= due[-1].number):
            return "right"
        if read.status == 200 and any(w.delete and w.number > read.number for w in due):
            return "delete_undone"
        return "outdated"

    def harm(self, sweep, named):
        """From one read of each key. A key is lost if it shows less than was acknowledged."""
        verdicts = {read.key: self.judge(read) for read in sweep}
        lost = {key for key, verdict in verdicts.items() if verdict in ("outdated", "delete_undone")}
        unavailable = {key for key, verdict in verdicts.items() if verdict == "unavailable"}
        return {
            "lost": len(lost),
            "lost_without_notice": len(lost - named),
            "deletes_undone": sum(verdict == "delete_undone" for verdict in verdicts.values()),
            "unavailable": len(unavailable),
            "unavailable_without_notice": len(unavailable - named),
        }

    def answers(self, since, named):
        """The standby may trail, so only the writer's answers can be outdated."""
        judged = [(read, self.judge(read)) for read in self.reads if read.start >= since]
        old = [read for read, verdict in judged if read.at_writer and verdict in ("outdated", "delete_undone")]
        return {
            "reads": len(judged),
            "wrong_bytes": sum(verdict == "wrong_bytes" for _, verdict in judged),
            "outdated_answers": len(old),
            "outdated_answers_without_notice": sum(read.key not in named for read in old),
        }

    def outcomes(self):
        return Counter(write.outcome for writes in self.writes.values() for write in writes)

    def _acknowledged(self):
        return (w for writes in self.writes.values() for w in writes if w.outcome == "acknowledged")

    def longest_gap(self, start, end):
        times = sorted([start, end, *(w.end for w in self._acknowledged() if start < w.end < end)])
        return max(later - earlier for earlier, later in itertools.pairwise(times))

    def first_acknowledged(self, since):
        return min(w.end for w in self._acknowledged() if w.start >= since)
