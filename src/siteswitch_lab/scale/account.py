"""Where a large run's time went: each phase beside the least that it could take, and why the last were last."""

import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from siteswitch_lab.bench.base import Figures
from siteswitch_lab.judge.pauses import Span, gaps
from siteswitch_lab.judge.record import Call, Record, Step
from siteswitch_lab.plan import SITES, peer_of
from siteswitch_lab.scale.counters import COLUMNS, SHARES

_PAGE_BYTES, _INDEXED_FILE_BYTES, _BLOB_NODES = 2048, 888, 3
"""A loaded page's text, and a file's entry in the index that each of a cell's Garage nodes has."""
_LAST = 3
_ONE_CORE = 0.7
_WALKS = {"names blobs": "files", "names content": "content", "links": "links"}
_SLOW, _MORE, _STOLEN, _BUSY, _ON_DISK = 0.85, 1.3, 0.1, 0.85, 0.25


@dataclass(frozen=True)
class Link:
    round_trip_s: float
    bytes_per_s: float


class Machines:
    """What their counters said, on the record's clock."""

    def __init__(self, facts: Figures, news: Iterable[Figures]) -> None:
        self.hosts: Figures = facts["hosts"]
        self.loaded_at: dict[str, float] = {}
        self.finished: list[tuple[str, str, int, float]] = []
        parts = defaultdict(list)
        for part in news:
            parts[name := part["machine"]].append(np.cumsum(part["samples"], 0))
            self.finished += [(_place(name), what, cell, at - facts["clock"]) for what, cell, at in part["finished"]]
            if part["loaded_at"]:
                self.loaded_at.setdefault(name, part["loaded_at"] - facts["clock"])
        self._samples = {name: np.concatenate(some).astype(float) for name, some in parts.items()}
        for samples in self._samples.values():
            samples[:, 0] = samples[:, 0] / 100 - facts["clock"]
        self.began = min((float(samples[0, 0]) for samples in self._samples.values()), default=0)

    def at(self, *sites: str) -> list[str]:
        return [name for name in self._samples if _place(name) in sites]

    def used(self, name: str, span: Span) -> dict[str, float]:
        times, *counters = self._samples[name].T
        return {of: float(np.ptp(np.interp(span, times, c))) for of, c in zip(COLUMNS[1:], counters, strict=True)}

    def shares(self, names: Iterable[str], span: Span) -> dict[str, float]:
        used = [self.used(name, span) for name in names]
        total = sum(one[share] for one in used for share in SHARES) or 1
        return {share: round(sum(one[share] for one in used) / total, 3) for share in SHARES}

    def by_roles(self, names: Iterable[str]) -> dict[str, list[str]]:
        alike = defaultdict(list)
        for name in names:
            roles = sorted({node.split("-")[1] for node in self.hosts[name]["nodes"]})
            alike[f"{_place(name)}: {', '.join(roles)}"].append(name)
        return alike

    def typical(self, probed: str) -> float:
        """Without a probe, nothing is known to be slow."""
        return float(statistics.median([host[probed] for host in self.hosts.values() if probed in host] or [math.inf]))

    def why_last(self, names: list[str], span: Span, lost: Iterable[str]) -> Figures:
        """Of the least idle of these, beside the others that have its roles."""
        name = min(names, key=lambda name: self.shares([name], span)["waiting"])
        peers = next(alike for alike in self.by_roles(self._samples).values() if name in alike)
        own, speed = self.shares([name], span), self.hosts[name].get("speed", math.inf) / self.typical("speed")
        speed = 1 if math.isnan(speed) else speed
        usual = statistics.median(self.used(peer, span)["computing"] for peer in peers)
        work = speed * self.used(name, span)["computing"] / max(1, usual)
        busiest = max(self.used(one, span)["busiest"] for one in names) / 100 / max(span[1] - span[0], 0.01)
        causes = {
            "a fault": any(node in lost for one in names for node in self.hosts[one]["nodes"]),
            "a slower machine": own["stolen"] > _STOLEN or (speed < _SLOW and work < _MORE),
            "more work": work >= _MORE,
            "no idle core": own["computing"] + own["sending"] > _BUSY,
            "one process with no time to spare": busiest > _ONE_CORE,
            "its disk": own["on_disk"] > _ON_DISK,
            "waiting for others": True,
        }
        cause = next(cause for cause, holds in causes.items() if holds)
        ratios = {"speed": speed, "work": work, "busiest_process": busiest}
        return {"cause": cause, "machine": name, "shares": own} | {of: round(ratio, 2) for of, ratio in ratios.items()}


class Account:
    def __init__(self, facts: Figures, record: Record, writes: list[Call], machines: Machines, link: Link) -> None:
        self._facts, self._record, self._machines, self._link = facts, record, machines, link
        self._acknowledged = sorted((call for call in writes if call.acknowledged), key=lambda call: call.end)

    def rows(self, phases: Figures) -> Figures:
        rows = {"loading": self._loading(), "filling": self._filling(self._facts.get("filling"), SITES)}
        rows |= {name: self._requests(phases[name]) for name in phases if name.startswith(("steady", "survivor"))}
        if switches := phases.get("switches"):
            rows |= self._switches(switches["span"])
        for failover in self._done("failover")[:1]:
            rows |= self._emergency(failover, phases)
        if lost := phases.get("lost_machines"):
            rows["lost machines: the longest wait"] = self._longest_waits(lost)
        return {name: row for name, row in rows.items() if row}

    def _row(
        self, start: float, ends: Mapping[Any, float], sites: Iterable[str], least: tuple[float, str], **more: Any
    ) -> Figures:
        """`ends` go by cell, by machine or by node."""
        if not ends:
            return {}
        machines, order = self._machines, sorted(ends, key=ends.__getitem__)
        half, most, last = (ends[order[math.ceil(share * len(order)) - 1]] for share in (0.5, 0.9, 1))
        names, lost = machines.at(*sites), more.pop("lost", ())

        def hosts_of(who: str | int) -> list[str]:
            return [n for n in names if who in (n, *machines.hosts[n]["cells"], *machines.hosts[n]["nodes"])]

        return {
            "seconds": round(last - start, 3),
            "least_seconds": round(least[0], 3),
            "counted_as": least[1],
            "finished": {"of": len(order), "half": round(half - start, 3), "90%": round(most - start, 3)},
            "shares": machines.shares(names, (start, most)),
            "shares_by_roles": {
                r: machines.shares(some, (start, most)) for r, some in machines.by_roles(names).items()
            },
            "last": [
                {
                    "who": who,
                    "seconds": round(ends[who] - start, 3),
                    **machines.why_last(hosts, (start, ends[who]), lost),
                }
                for who in order[: -_LAST - 1 : -1]
                if (hosts := hosts_of(who))
            ],
            **more,
        }

    def _loading(self) -> Figures:
        machines = self._machines
        ends = {name: at for name, at in machines.loaded_at.items() if machines.hosts[name]["cells"]}
        span = machines.began, max(ends.values(), default=0)
        used = [machines.used(name, span) for name in ends]
        busy_s = machines.shares(ends, span)["computing"] * (span[1] - span[0])
        disk_s = sum(one["disk_kb"] for one in used) / max(1, len(used)) / 1000 / machines.typical("write_mb_s")
        counted = "its computing spread over every core, or its bytes over every disk, whichever is longer"
        return self._row(span[0], ends, SITES, (max(busy_s, disk_s), counted))

    def _filling(self, filled: Figures | None, sites: Iterable[str]) -> Figures:
        if not filled or "serving_at" not in filled:
            return {}
        ends = {web: at for web, at in filled["serving_at"].items() if _place(web) in sites}
        least = self._read_s(self._facts["pages"] * 2 * _PAGE_BYTES), "a cell's texts and pages, read once from a disk"
        return self._row(filled["waited_from"], ends, sites, least, waiting_for="the stores' answers")

    def _read_s(self, site_bytes: float) -> float:
        return float(site_bytes / self._facts["cells"] / 1e6 / self._machines.typical("read_mb_s"))

    def _requests(self, phase: Figures) -> Figures:
        machines, sites = self._machines, [site for site in SITES if site != phase.get("down")]
        names, span = machines.at(*sites), phase["span"]
        return {
            "reads_ms": {name: phase["reads"].get(f"{name}_ms") for name in ("p50", "p99")},
            "page_puts_ms": phase["writes"]["latency_ms"].get("page"),
            "least_put_ms": 1000 * self._link.round_trip_s,
            "shares": machines.shares(names, span),
            "shares_by_roles": {roles: machines.shares(some, span) for roles, some in machines.by_roles(names).items()},
            "least_idle": machines.why_last(names, span, ()) if names else None,
            "waiting_for": "the next request, since the load is fixed",
        }

    def _switches(self, span: Span) -> Figures:
        """Of the one that paused the writes for longest."""
        found = []
        for step in (step for step in self._done("switch") if span[0] <= step.start < span[1]):
            epoch, trip = step.result["epoch"], self._link.round_trip_s
            ends = self._first_puts(epoch)
            # A slow answer from the old site may come long after the new one has opened.
            opened = min((c.end for c in self._acknowledged if c.epoch == epoch), default=step.end)
            stopped = max((c.end for c in self._acknowledged if c.end < opened), default=step.start)
            whole = 2 * trip, "a round trip to fence and hand over, and one for the first put"
            pause = 1.5 * trip, "half a round trip to hand over, and one for the first put"
            found.append(
                {
                    "switch: from the command": self._row(step.start, ends, SITES, whole, waiting_for=_steps(step)),
                    "switch: the pause": self._row(stopped, ends, SITES, pause, waiting_for=_steps(step)),
                }
            )
        return max(found, key=lambda rows: rows["switch: the pause"].get("seconds", 0), default={})

    def _emergency(self, failover: Step, phases: Figures) -> Figures:
        site, start, trip = failover.result["writer"], failover.start, self._link.round_trip_s
        waits, later = _steps(failover), phases.get("filling_and_comparing", {})
        index_s = self._read_s(self._facts["files"] * _INDEXED_FILE_BYTES / _BLOB_NODES)
        compared = phases.get("compared", {}).get("compared_after_seconds")
        puts = 2 * trip, "a round trip to seal the old epoch, and one for the first put"
        rows = {
            "failover: puts": self._row(
                start, self._first_puts(failover.result["epoch"]), [site], puts, waiting_for=waits
            ),
            "failover: the report": self._row(
                start,
                self._logged(site, "report", (start, failover.end)),
                [site],
                (2 * trip, "a round trip to seal the old epoch, and one to record that the report is complete"),
                waiting_for=waits,
                command_seconds=round(failover.end - start, 3),
            ),
            "filling the old site": self._filling(later, [peer_of(site)]),
        }
        for walk, title in _WALKS.items():
            ends = self._logged(site, walk, (start, math.inf), first=True)
            least = index_s, "a cell's index of files, read once from its three disks, with the rest beside that"
            more = {"waiting_for": "the stores' answers", "command_seconds": compared}
            rows[f"comparing: {title}"] = self._row(start, ends, [site], least, **more)
        for rejoin in self._done("rejoin")[:1]:
            rows["rejoin and repair"] = self._rejoin(rejoin, site, phases)
        return rows

    def _rejoin(self, rejoin: Step, writer: str, phases: Figures) -> Figures:
        """A cell has finished once its repair has, and it holds all that was written before the order."""
        ends = self._logged(writer, "repair", (rejoin.start, rejoin.end))
        stores = {}
        for store, cells in phases["rejoin"]["caught_up_at"].items():
            times = [min(cells.get(str(cell), math.inf), rejoin.end) for cell in range(self._facts["cells"])]
            ends |= {cell: max(ends.get(cell, 0), at) for cell, at in enumerate(times)}
            stores[store] = [round(at - rejoin.start, 1) for at in times]
        since = phases["lag"]["span"][0]
        owed = sum(call.size for call in self._acknowledged if since <= call.end < rejoin.start)
        least_s = 2 * self._link.round_trip_s + owed / self._link.bytes_per_s
        least = least_s, f"two round trips, and the {owed / 1e6:.0f} MB written since the stall, once over the link"
        more = {"command_seconds": round(rejoin.end - rejoin.start, 3), "caught_up_seconds": stores}
        return self._row(rejoin.start, ends, SITES, least, waiting_for=_steps(rejoin), **more)

    def _longest_waits(self, phase: Figures) -> Figures:
        """Each cell's longest gap between acknowledged writes, as if all had begun with the phase."""
        start, moments = phase["span"][0], defaultdict(list)
        for call in self._acknowledged:
            moments[self._cell(call)].append(call.end)
        ends = {cell: start + max(b - a for a, b in gaps(at, phase["span"])) for cell, at in moments.items()}
        least = 1.5 * self._link.round_trip_s, "the pause of the switches that go on meanwhile"
        return self._row(
            start, ends, SITES, least, lost=phase["lost"], waiting_for="a switch, or a replica's promotion"
        )

    def _done(self, command: str) -> list[Step]:
        return [step for step in self._record.commands(command) if step.result.get("outcome") == "done"]

    def _first_puts(self, epoch: int) -> dict[int, float]:
        puts = (call for call in reversed(self._acknowledged) if call.epoch == epoch and call.method == "PUT")
        return {self._cell(call): call.end for call in puts}

    def _logged(self, site: str, what: str, span: Span, *, first: bool = False) -> dict[int, float]:
        """When each cell last logged that it had finished that. A comparison logs it again with each retry."""
        lines = sorted(self._machines.finished, key=lambda line: line[-1], reverse=first)
        return {cell: at for *which, cell, at in lines if which == [site, what] and span[0] <= at <= span[1]}

    def _cell(self, call: Call) -> int:
        return call.cell(self._facts["cells"])


def _place(name: str) -> str:
    return name.partition("-")[0]


def _steps(command: Step) -> str:
    """The operation's own account."""
    seconds = defaultdict[str, float](float)
    for step in command.result.get("steps", ()):
        seconds[step["name"]] += step["seconds"]
    return "; ".join(f"{name} {took:.2f} s" for name, took in seconds.items())


def as_markdown(rows: Figures) -> Iterator[str]:
    def percent(row: Figures) -> str:
        return "; ".join(f"{100 * row['shares'][share]:.0f}" for share in SHARES)

    def last(row: Figures) -> str:
        return "; ".join(f"{one['who']}: {one['cause']}" for one in row["last"])

    shares = f"{'; '.join(SHARES).replace('_', ' ').capitalize()}, %"
    timed: dict[str, Callable[[Figures], object]] = {
        "Half; 90%; the last, s": lambda r: "{half:.4g}; {90%:.4g}; {0:.4g} (of {of})".format(
            r["seconds"], **r["finished"]
        ),
        "The least, s": lambda r: f"{r['least_seconds']:.3g}: {r['counted_as']}",
        shares: percent,
        "Waiting for": lambda r: r.get("waiting_for", ""),
        "The last": last,
    }
    served: dict[str, Callable[[Figures], object]] = {
        "Reads: median; p99, ms": lambda r: "{p50}; {p99}".format(**r["reads_ms"]),
        "Page puts: median; p99, ms": lambda r: "{p50}; {p99}".format(**r["page_puts_ms"]) if r["page_puts_ms"] else "",
        "The least put, ms": lambda r: f"{r['least_put_ms']:g}",
        shares: percent,
    }
    for columns, mark in ((timed, "seconds"), (served, "reads_ms")):
        lines = [[name, *(str(of(row)) for of in columns.values())] for name, row in rows.items() if mark in row]
        yield from (f"| {' | '.join(line)} |" for line in (["", *columns], ["---"] * (len(columns) + 1), *lines))
        yield ""
