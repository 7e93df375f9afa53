"""One self-contained HTML page for a run: the verdicts, then writes, latency and lag against the faults."""

import math
from collections import Counter, defaultdict
from html import escape

from siteswitch_lab.judge import pauses, words
from siteswitch_lab.judge.record import Record, Step
from siteswitch_lab.judge.verdicts import Verdict, overall
from siteswitch_lab.link.conditions import STORES

Series = dict[str, dict[float, float | None]]

_WIDTH, _HEIGHT, _LEFT, _TOP = 1000, 150, 56, 20
_COLOURS = ("#0072b2", "#009e73", "#d55e00", "#cc79a7", "#555555")
_MOVES = ("switch", "failover", "rejoin", "reconcile")
_STYLE = """
body { font: 15px/1.45 system-ui, sans-serif; max-width: 1100px; margin: 2em auto; padding: 0 1em; color: #1b1b1b }
h2 { font-size: 1.05em; margin: 1.6em 0 .2em } td { padding: .25em .7em .25em 0; vertical-align: top }
small { color: #555 } svg { width: 100% } svg text { font-size: 11px; fill: #444 } ul { margin: .2em 0 }
.pass { color: #00704a } .fail { color: #b00020 } .inconclusive { color: #8a6100 } .not_tested { color: #666 }
"""


def page(name: str, record: Record, verdicts: list[Verdict]) -> str:
    seconds = max([step.end for step in record.steps] + [call.end for call in record.calls] + [1.0])
    bucket = max(0.25, math.ceil(seconds / 100) / 4)
    marks = [step for step in record.steps if step.role == "fault" or (step.role == "command" and step.name in _MOVES)]
    backdrop = _backdrop(record, marks, seconds)
    writes, latency, reads = _client_series(record, seconds, bucket)
    charts = {
        "Writes a second": writes,
        "Latency of acknowledged writes, ms": latency,
        "Reads a second": reads,
        "How far the standby's stores trail, s (a gap is unknown)": _lag_series(record),
    }
    numbers = {id(step): number for number, step in enumerate(marks, 1)}
    timeline = (
        f"<tr><td>{numbers.get(id(step), '')}<td>{step.start:.1f}&nbsp;s<td>{escape(line)}"
        for step in record.steps
        if (line := words.describe(step))
    )
    result = overall(verdicts)
    return (
        f'<!doctype html><html lang="en"><meta charset="utf-8"><title>{escape(name)}: {result}</title>'
        f'<style>{_STYLE}</style><h1>{escape(name)}: <span class="{result}">{result}</span></h1>'
        f"<table>{''.join(map(_verdict_row, verdicts))}</table>"
        "<p><small>In the charts, grey means that something is dead, frozen or cut off, and yellow that an operator's"
        " command is running. The numbers refer to the timeline.</small>"
        + "".join(_chart(title, series, seconds, backdrop) for title, series in charts.items())
        + f"<h2>Timeline</h2><table>{''.join(timeline)}</table></html>"
    )


def _verdict_row(verdict: Verdict) -> str:
    evidence = "; ".join(f"{name}: {count:,}" for name, count in verdict.evidence.items())
    notes = [f"{o.key}: {o.why}" if o.key else o.why for o in verdict.offences] + verdict.doubts
    return (
        f'<tr><td class="{verdict.verdict}"><b>{verdict.verdict.replace("_", "&nbsp;")}</b>'
        f"<td>{escape(verdict.promise)}<br><small>{escape(evidence)}</small>"
        f"<ul>{''.join(f'<li>{escape(note)}' for note in notes)}</ul>"
    )


def _client_series(record: Record, seconds: float, bucket: float) -> tuple[Series, Series, Series]:
    writes: defaultdict[str, Counter[int]] = defaultdict(Counter)
    reads: defaultdict[str, Counter[int]] = defaultdict(Counter)
    waits: defaultdict[int, list[float]] = defaultdict(list)
    for call in record.calls:
        slot = int(call.end / bucket)
        if call.phase != "load":
            continue
        if call.method == "GET":
            answer = {200: "found", 404: "not found", 503: "unavailable"}.get(call.status, "no answer")
            reads[answer][slot] += 1
        elif call.acknowledged:
            writes[f"acknowledged by {call.site}"][slot] += 1
            waits[slot].append((call.end - call.start) * 1000)
        else:
            writes["refused" if call.refused else "unknown"][slot] += 1
    slots = range(int(seconds / bucket) + 1)

    def rates(counters: dict[str, Counter[int]]) -> Series:
        return {name: {n * bucket: counters[name][n] / bucket for n in slots} for name in sorted(counters)}

    latency: Series = {
        name: {n * bucket: sorted(waits[n])[int(len(waits[n]) * share)] if waits[n] else None for n in slots}
        for name, share in (("median", 0.5), ("p99", 0.99))
    }
    return rates(writes), latency, rates(reads)


def _lag_series(record: Record) -> Series:
    series: Series = {store: {} for store in STORES}
    for step in record.steps:
        if step.role == "sample":
            behind = [s for name, s in step.result.get("sites", {}).items() if name != step.result.get("writer")]
            for store, points in series.items():
                points[step.start] = (
                    behind[0].get("stores", {}).get(store, {}).get("behind_seconds") if behind else None
                )
    return series


def _x(moment: float, seconds: float) -> float:
    return round(_LEFT + min(moment, seconds) / seconds * _WIDTH, 1)


def _backdrop(record: Record, marks: list[Step], seconds: float) -> str:
    def band(start: float, end: float, colour: str, title: str) -> str:
        left, right = _x(start, seconds), _x(end, seconds)
        box = f'x="{left}" y="{_TOP}" width="{max(1, right - left):.1f}" height="{_HEIGHT}"'
        return f'<rect {box} fill="{colour}"><title>{escape(title)}</title></rect>'

    parts = [band(start, end, "#0000000f", "outage") for start, end in pauses.outages(record.steps)]
    labelled = -math.inf
    for number, step in enumerate(marks, 1):
        fault = step.role == "fault"
        parts.append(band(step.start, step.start if fault else step.end, "#999" if fault else "#f0e44266", str(step)))
        if (left := _x(step.start, seconds)) > labelled + 16:
            parts.append(f'<text x="{left}" y="{_TOP - 5}">{number}</text>')
            labelled = left
    for tick in (seconds * n / 10 for n in range(11)):
        parts.append(
            f'<text x="{_x(tick, seconds)}" y="{_TOP + _HEIGHT + 15}" text-anchor="middle">{tick:.0f} s</text>'
        )
    return "".join(parts)


def _chart(title: str, series: Series, seconds: float, backdrop: str) -> str:
    top = max([value for points in series.values() for value in points.values() if value] + [1.0])
    lines, legend = [], []
    for (name, points), colour in zip(series.items(), _COLOURS, strict=False):
        path, pen = [], "M"
        for moment, value in points.items():
            if value is not None:
                path.append(f"{pen}{_x(moment, seconds)} {_TOP + _HEIGHT * (1 - value / top):.1f}")
            pen = "M" if value is None else "L"
        lines.append(f'<path d="{"".join(path)}" fill="none" stroke="{colour}" stroke-width="1.5"/>')
        legend.append(f'<span style="color:{colour}">━ {escape(name)}</span>')
    scale = "".join(
        f'<text x="{_LEFT - 6}" y="{_TOP + _HEIGHT * (1 - share) + 4}" text-anchor="end">'
        f"{top * share:,.{1 if top < 20 else 0}f}</text>"
        for share in (0, 0.5, 1)
    )
    box = f"0 0 {_LEFT + _WIDTH + 24} {_TOP + _HEIGHT + 22}"
    return (
        f"<h2>{escape(title)}</h2><small>{' &nbsp; '.join(legend)}</small>"
        f'<svg viewBox="{box}" role="img" aria-label="{escape(title)}">{backdrop}{scale}{"".join(lines)}</svg>'
    )
