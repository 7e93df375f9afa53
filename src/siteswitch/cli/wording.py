"""Turns the API's answers into text for people. A figure that is not known reads "unknown", never zero."""

import time
from collections import Counter
from collections.abc import Iterator, Sequence
from difflib import unified_diff
from textwrap import fill, indent

from siteswitch import escaping
from siteswitch.cli.outcome import Json
from siteswitch.protocol.operations import REPAIR, TURN

_PROBLEMS_SHOWN = _CELLS_SHOWN = 5
_STALLED_S = 5
_DISARMED_SINCE = {
    "fired": "it fired",
    "declined": "it declined",
    "moved": "the writer moved",
    "seats": "a place was replaced",
    "upgrade": "an upgrade began",
}


def count(value: int | None) -> str:
    return "unknown" if value is None else f"{value:,}"


def duration(seconds: float | None) -> str:
    if seconds is None:
        return "unknown"
    if seconds < 120:
        return f"{seconds:.2f} s" if seconds < 10 else f"{seconds:.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.1f} h"


def counts(by_name: dict[str, int]) -> str:
    return ", ".join(f"{number:,} {name}" for name, number in by_name.items() if number) or "none"


def _plural(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def outcome(name: str) -> str:
    return name.replace("_", " ").capitalize()


def writer(answer: Json) -> str:
    """The epoch is written as `--expect-epoch` takes it."""
    return f"{answer['writer'] or 'unknown'}, epoch {'unknown' if answer['epoch'] is None else answer['epoch']}"


def table(rows: Sequence[Sequence[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def step(step: Json, running: bool = False) -> str:
    done, total = step["done"], step["total"]
    line = f"  {duration(step['seconds']):>8}  {step['name']}"
    if done or (total and step["name"] == REPAIR and not running):
        line += f": {done:,} of {total:,}" if total else f": {done:,}"
    elif total and running:
        line += f": {total:,} to go"
    if running and total and 0 < done < total:
        if (still_s := step["seconds"] - step["advanced_at"]) > _STALLED_S:
            line += f", no progress for {duration(still_s)}"
        else:
            line += f", about {duration(step['seconds'] * (total - done) / done)} left"
    if running and step["waiting_for"]:
        line += f", waiting for {step['waiting_for']}"
    return f"{line} ..." if running else line


def lagging(result: Json) -> str:
    writes = result["writes"]
    lines = [f"{result['site']} lacks {_plural(len(writes), 'write')}."]
    if not result["complete"]:
        lines.append(f"The list is incomplete: {result['reason']}.")
    rows = [("KIND", "VERSION", "LACKED BY", "COMMITTED", "KEY")]
    for each in writes:
        committed = "yes" if each["committed"] else "unknown"
        rows.append((each["kind"], each["version"], " ".join(each["stores"]), committed, escaping.name(each["key"])))
    return "\n".join([*lines, "", table(rows)] if writes else lines)


def hook(hook: Json) -> str:
    result = f"{duration(hook['seconds'])}, {hook['detail']}" if hook["succeeded"] is not None else "running"
    return f"  {hook['when']} hook {hook['name']}: {result}"


def order(operation: Json) -> str:
    given = operation["order"]
    words = [operation["type"].replace("-", " ")]
    if operation["type"] == "adopt":
        words += [f"--{name.replace('_', '-')}" for name, value in given.items() if value is True]
        words += map(escaping.name, given["names"])
    if "to" in given:
        words += ["to", given["to"]]
    if "after_s" in given:
        words.append(_terms(given))
    if "site" in given:
        words.append(given["site"])
    if "place" in given:
        words += [given["place"], *(["with", given["by"]] if "by" in given else [])]
    if "keep" in given:
        words += [given["kind"], escaping.name(given["key"]), "keeping", given["keep"]]
    if given.get("give_up_on"):
        words += ["giving up on", given["give_up_on"]]
    if given.get("confirm_down"):
        words += ["with", " and ".join(given["confirm_down"]), "confirmed down"]
    if given.get("accept_missed_deletes"):
        words.append("accepting missed deletes")
    if given.get("accept_backup"):
        words.append("from a backup")
    return " ".join(words) + (" (dry run)" if operation["dry_run"] else "")


def operation(operation: Json) -> str:
    expected = "Expected " if operation["dry_run"] else ""
    rows = []
    if operation["writer"]:
        rows.append(("Writer", writer(operation)))
    if operation["write_pause_seconds"] is not None:
        rows.append((f"{expected}write pause", duration(operation["write_pause_seconds"])))
    if operation.get("held_seconds"):
        rows.append(("Large writes held", duration(operation["held_seconds"])))
    if waited_s := sum(step["seconds"] for step in operation.get("steps", ()) if step["name"] == TURN):
        rows.append(("Waited for earlier orders", duration(waited_s)))
    if operation["writes_open_seconds"] is not None:
        rows.append(("Writes open after", duration(operation["writes_open_seconds"])))
    if operation["counts"] or operation["complete"] is not None:
        doubt = " (INCOMPLETE)" if operation["complete"] is False else ""
        rows.append((f"{expected}findings", counts(operation["counts"]) + doubt))
    if not operation["dry_run"]:
        rows.append(("Operation", operation["operation"]))
    heading = "Dry run" if operation["dry_run"] and operation["outcome"] == "done" else outcome(operation["outcome"])
    figures = table([(f"  {name.capitalize()}", value) for name, value in rows])
    return f"{heading}: {operation['reason']}\n{figures}".strip()


def status(status: Json) -> str:
    running = status["operation"]
    doing = "none"
    if running:
        at = f": {running['steps'][-1]['name']}" if running["steps"] else ""
        doing = f"{order(running)} {_cause(running)}, for {duration(running['seconds'])}{at}"
    at_risk = status["at_risk_keys"]
    loss = "unknown" if at_risk is None else f"up to {_plural(at_risk, 'key')}" if at_risk else "nothing"
    if tables := status.get("unprotected_tables"):
        loss = f"{'no key' if at_risk == 0 else loss}, and all that was written to {', '.join(tables)}"
    summary = [
        ("Writer", writer(status)),
        ("A failover would lose", loss),
        *([("Puts carried", f"{share:.1%}")] if (share := status.get("carried_share")) is not None else []),
        ("Open findings", count(status["open_findings"])),
        ("Conflicts", count(status["conflicts"])),
        ("Operation", doing),
        *_arming(status),
        ("Places answering", f"{', '.join(status['places_answering']) or 'none'} (seen from {status['seen_from']})"),
        *_seats(status.get("seats") or {}),
    ]
    stores = [("SITE", "STATE", "STORE", "KEYS BEHIND", "TIME BEHIND")]
    for name, site in status["sites"].items():
        label = name, site["state"]
        for store, lag in (site["stores"] or {"": {}}).items():
            stores.append((*label, store, count(lag.get("behind_keys")), duration(lag.get("behind_seconds"))))
            label = "", ""
    notes = "\n".join(line for name, site in status["sites"].items() for line in _readiness(name, site))
    advice = status.get("advice") and f"{status['advice']['why']}\n  Next: siteswitch {status['advice']['command']}"
    return "\n\n".join(filter(None, [table(summary), table(stores), _cells(status["sites"]), notes, advice]))


def _cause(operation: Json) -> str:
    return f"fired by itself, as armed by {operation['who']}" if operation.get("fired") else f"by {operation['who']}"


def _terms(armed: Json) -> str:
    return f"after {armed['after_s']:g} s, losing at most {_plural(armed['lose_at_most'], 'write')}"


def _arming(status: Json) -> Iterator[tuple[str, str]]:
    if armed := status.get("armed"):
        yield "Armed failover", f"to {armed['to']} {_terms(armed)}, by {armed['who']}"
        if obstacle := armed.get("obstacle"):
            yield "IT CANNOT FIRE", obstacle
    elif disarmed := status.get("disarmed"):
        see = f" (see {disarmed['operation']} in `history`)" if disarmed["operation"] else ""
        yield "Armed failover", f"DISARMED, since {_DISARMED_SINCE[disarmed['cause']]}{see}"


def _seats(seats: Json) -> Iterator[tuple[str, str]]:
    if seats.get("guest"):
        ready = "ready" if seats["guest_ready"] else "not ready"
        yield "Guest", f"{seats['guest']}, " + (f"sharing the seat of {seats['shared']}" if seats["shared"] else ready)
    if seats.get("retired"):
        yield "Retired", ", ".join(seats["retired"])


def _cells(sites: Json) -> str:
    """Of many cells, only those that are unwell or trail most."""
    rows = []
    for name, site in sites.items():
        cells = sorted(site.get("cells", ()), key=lambda c: (not _unwell(c), c["ready"], -(c["behind_keys"] or 0)))
        for cell in cells[:_CELLS_SHOWN] if len(cells) > 1 else ():
            ready = "yes" if cell["ready"] else "NO"
            rows.append((name, str(cell["cell"]), ready, count(cell["behind_keys"]), _unwell(cell) or "all ok"))
        if rest := cells[_CELLS_SHOWN:]:
            rows.append((name, f"{len(rest):,} more", f"{sum(cell['ready'] for cell in rest):,} of them", "", ""))
    return table([("SITE", "CELL", "READY", "KEYS BEHIND", "NODES"), *rows]) if rows else ""


def _unwell(cell: Json) -> str:
    return ", ".join(f"{node}: {state}" for node, state in cell["nodes"].items() if state != "ok")


def _readiness(name: str, site: Json) -> Iterator[str]:
    if site["note"] and site["note"] not in site.get("problems", ()):
        yield f"{name}: {site['note']}"
    if jobs := site.get("jobs"):
        yield f"{name} runs {sum(jobs.values()):,} of its {_plural(len(jobs), 'job')}."
    if "ready" in site:
        yield f"{name} is {'ready.' if site['ready'] else 'not ready:'}"
        for label, sentences in (("", site["problems"]), ("Warning: ", site["warnings"])):
            for sentence in sentences[:_PROBLEMS_SHOWN]:
                yield f"  {label}{sentence}"
                if fix := site["fixes"].get(sentence):
                    yield f"    Fix: {fix}"
        if max(len(site["problems"]), len(site["warnings"])) > _PROBLEMS_SHOWN:
            yield "  `check` lists more."


def history(history: Json) -> str:
    lines = []
    for each in history["operations"]:
        when = each["started"][:19].replace("T", " ")
        ending = f"{each['outcome'] or 'running'}, {duration(each['seconds'])}"
        lines.append(f"{when} UTC  {order(each)}  {_cause(each)}  {ending}  [{each['operation']}]")
        lines += [f"  Why: {escaping.name(each['why'])}"] if each["why"] else []
        lines += [*map(step, each["steps"]), *map(hook, each["hooks"]), f"  {each['reason']}", ""]
    if history.get("complete") is False:
        lines.append("No controller can confirm that it has the writer's records, so operations may be missing.")
    return "\n".join(lines).strip() or "No operation has run."


def check(check: Json) -> str:
    lines = [
        f"{each['where']}: {each['problem']}" + (each["fix"] and f"\n  Fix: {each['fix']}")
        for each in check["problems"]
    ]
    releases = Counter(process["version"] for process in check["processes"])
    running = ", ".join(f"{number:,} of release {version}" for version, number in sorted(releases.items()))
    verdict = "\n".join(lines) or "The configuration, the nodes and the stores are in order."
    return verdict + (running and f"\nProcesses running: {running}.")


def adoption(result: Json) -> str:
    def ago(moment: float | None) -> str:
        return f"{max(0, time.time() - moment):,.0f} s ago" if moment else "never"

    def shown(name: str, value: float | None) -> str:
        return f"last written {ago(value)}" if name == "latest" else f"{value:,} {name}"

    lines = [
        ": ".join(filter(None, [name, ", ".join(shown(*count) for count in counts.items())]))
        for name, counts in (*result["tables"].items(), *result["buckets"].items())
    ]
    lines += [
        f"Would be refused: {b['operation']} on {b['table']} by {b['user']} "
        f"({b['application'] or 'no application name'}), "
        f"{'once' if b['statements'] == 1 else format(b['statements'], ',') + ' times'}, last {ago(b['latest'])}"
        for b in result["bypasses"]
    ]
    return "\n".join([*lines, *result["problems"], f"{outcome(result['outcome'])}: {result['reason']}"])


def totals(report: Json) -> str:
    others = ", ".join(report.get("other_reports", ()))
    unsettled = others and f"{others}. See `report --operation ID`."
    if report["operation"] is None:
        return f"{report['reason']}{unsettled and f' Not settled: {unsettled}'}"
    rows = [
        ("Report of", f"{report['type']} {report['operation']}"),
        ("Complete", "yes" if report["complete"] else f"NO. {report['reason']}"),
        ("Stores verified", "yes" if report.get("stores_verified") else "not yet, so lines may be added"),
        ("Keys", count(report["total"])),
        ("By finding", counts(report["counts"])),
        ("By state", counts(report["states"])),
        *(
            [("Writes by state", counts(writes))]
            if (writes := report.get("writes")) and writes != report["states"]
            else []
        ),
    ]
    if unsettled:
        rows.append(("Also not settled", unsettled))
    opening, *groups = report.get("summary") or [""]
    return "\n".join([fill(opening, 100), *(f"  {group}" for group in groups), table(rows)]).strip()


def by(write: Json) -> str:
    return f"  (by {escaping.name(write['actor'])})" if write.get("actor") else ""


def finding(line: Json) -> str:
    """Columns have fixed widths, and the key comes last, so that lines can be printed as they arrive."""
    note = f"  ({escaping.name(line['note'])})" if line["note"] else ""
    when, action = line.get("time") or "-", line.get("action") or "-"
    columns = f"{line['finding']:<11}  {line['state']:<9}  {when:<20}  {action:<7}  {line['version']:<10}"
    return f"{columns}  {','.join(line['stores']):<12}  {line['kind']:<6}  {escaping.name(line['key'])}{by(line)}{note}"


FINDINGS_HEADING = finding(
    {name: name.upper() for name in ("finding", "state", "time", "action", "version", "kind", "key")}
    | {"stores": ["STORES"], "note": ""}
)


def comparison(conflict: Json) -> str:
    """What `--keep stranded` would change, as a unified diff."""
    current, stranded = conflict["current"], None if conflict["stranded"].get("deleted") else conflict["stranded"]
    heading = [f"--- current ({conflict['current_version']})", f"+++ stranded ({conflict['version']}){by(conflict)}"]
    as_text = all(side["text"] is not None for side in (current, stranded) if side)

    def lines(side: Json | None) -> list[str]:
        if side is None:
            return []
        body = side["text"].split("\n") if as_text else [f"({_plural(side['size'], 'byte')}, SHA-256 {side['sha256']})"]
        body += [f"(data: {escaping.name(side['data'])})"] if side.get("data") else []
        return [*body, *(f"(lists {link['kind']} {escaping.name(link['key'])})" for link in side["links"])]

    changes = list(unified_diff(lines(current), lines(stranded), lineterm=""))[2:] or ["The two are the same."]
    remarks = []
    if not stranded:
        choice = "`--keep stranded` deletes the key" if current else "the key does not exist now"
        remarks = [f"The stranded write is a delete, and {choice}."]
    elif not current and conflict["current_version"] == "0-0":
        remarks = ["The key does not exist here, and `--keep stranded` creates it."]
    elif not current:
        remarks = ["The key has been deleted since, and a delete is never undone."]
    return "\n".join([*remarks, *heading, *changes])


def outline(tree: Json) -> str:
    """Nested objects as indented lines, and lists of objects as tables."""

    def plain(value: object) -> str:
        if isinstance(value, dict):
            return ", ".join(f"{name} {plain(inner)}" for name, inner in value.items()) or "none"
        if isinstance(value, list):
            return ", ".join(map(plain, value)) or "none"
        if isinstance(value, bool):
            return "yes" if value else "no"
        return "unknown" if value is None else escaping.name(str(value))

    def lines(tree: Json) -> Iterator[str]:
        width = max(map(len, tree), default=0)
        for name, value in tree.items():
            label = name.replace("_", " ")
            if isinstance(value, dict):
                yield f"{label}\n{indent(outline(value), '  ')}"
            elif isinstance(value, list) and value and isinstance(value[0], dict):
                columns = list(dict.fromkeys(column for row in value for column in row))
                rows = [[plain(row.get(column, "none")) for column in columns] for row in value]
                yield f"{label}\n{indent(table([[column.upper() for column in columns], *rows]), '  ')}"
            else:
                yield f"{label:<{width}}  {plain(value)}"

    return "\n".join(lines(tree))
