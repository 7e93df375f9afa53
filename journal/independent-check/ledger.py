"""The rules for adopted tables, from docs/adoption.md. A transaction is present where its receipt is."""

import collections
import math

from clients import other

LOSSES = ("lost", "maybe_lost")


def version_of(line):
    return tuple(map(int, line["version"].split("-")))


def rows_of(transaction):
    return [*written_by(transaction), *transaction["deletes"]]


def written_by(transaction):
    return [transaction["receipt"], *transaction["moves"], *transaction["adds"], *transaction["edits"]]


def brief(event):
    """An event that is short enough to print."""
    return {name: len(v) if isinstance(v, list | dict) and len(v) > 8 else v for name, v in event.items()}


class Report:
    """The lines about tables in one reading of a failover's report, or of the damage report."""

    def __init__(self, event):
        self.when, self.operation = event["t1"], event.get("operation", {"operation": "damage", "complete": False})
        self.name = self.operation["operation"]
        self.lines = {line["key"]: line for line in event["lines"] if line["kind"].startswith("table:")}


class Ledger:
    def __init__(self, check):
        self.check = check
        self.transactions = {t["receipt"]: t for t in check.of["transaction"]}
        self.books, self.touching = collections.defaultdict(list), collections.defaultdict(list)
        for transaction in self.transactions.values():
            self.books[transaction["book"]].append(transaction)
            for row in rows_of(transaction):
                self.touching[row].append(transaction)
        self.readings = [Report(event) for event in sorted(check.of["report"] + check.of["damage"], key=by_time)]
        self.excuses = collections.defaultdict(list)
        self.read_reports()
        self.acknowledgements()
        self.shown_since, self.settled_since = {}, {}
        for look in sorted(check.of["look"] + check.of["balanced"], key=by_time):
            self.judge(look)

    def expect(self, promise, holds, what, *evidence):
        self.check.expect(promise, holds, what, *(() if holds else map(brief, evidence)))

    def read_reports(self):
        """As for pages, only a complete report's first reading excuses a loss."""
        seen = set()
        for report in self.readings:
            if report.name in seen and report.operation["complete"]:
                continue
            seen.add(report.name)
            lost = [t for t in self.losses_in(report) if report.name != "damage" or self.taken_back(t)]
            for transaction in lost:
                kept = not (self.is_certain(transaction) and report.operation["complete"])
                self.expect("transactions_kept", kept, f"acknowledged, and lost in {report.name}", transaction)
                self.excuses[transaction["receipt"]].append(report.operation.get("epoch", 0))
                for row in written_by(transaction):
                    listed = row in report.lines or self.deleters(row, report.when) or not self.is_certain(transaction)
                    self.expect("report_omits_nothing", listed, f"{row} has no line in {report.name}", transaction)
            if report.operation["complete"] and lost:
                first = min(version_of(report.lines[transaction["receipt"]]) for transaction in lost)
                for later in self.transactions.values():
                    if later["version"] and first < later["version"] < (report.operation["epoch"], 0):
                        listed = later["receipt"] in report.lines or self.excuses[later["receipt"]]
                        self.expect("transactions_whole", listed, f"kept, though {first} was lost", later)

    def losses_in(self, report):
        lines = report.lines
        return [t for name, t in self.transactions.items() if name in lines and lines[name]["finding"] in LOSSES]

    def is_certain(self, transaction):
        return transaction["outcome"] == "acknowledged"

    def taken_back(self, transaction):
        return any(e["t0"] < transaction["t1"] and transaction["t0"] < e["t1"] for e in self.check.of["went_back"])

    def deleters(self, row, by):
        return [t for t in self.touching[row] if row in t["deletes"] and t["outcome"] != "refused" and t["t0"] < by]

    def acknowledgements(self):
        serials = {}
        for transaction in self.transactions.values():
            if transaction["bypass"]:
                passed = transaction["outcome"] == "acknowledged"
                self.expect("one_writer", not passed, "a commit went round the guard", transaction)
            elif self.is_certain(transaction):
                site = transaction["site"]
                if transaction["version"]:
                    epoch = transaction["version"][0]
                    holds = self.check.site_of.get(epoch, site) == site
                    holds = holds and epoch >= self.check.epoch_seen.before(transaction["t0"])
                else:  # Django gives no version.
                    holds = not self.check.is_at_writer(transaction | {"site": other(site)})
                self.expect("one_writer", holds, "committed at the wrong site, or in an ended epoch", transaction)
                first = serials.setdefault(transaction["serial"], transaction)
                holds = first is transaction or self.taken_back(first)
                self.expect("numbers_once", holds, "a sequence gave one number twice", first, transaction)

    def judge(self, look):
        rows, settled = look["rows"], look["event"] == "balanced"
        if settled:
            stuck = "the sites' tables differ, or stay unavailable"
            self.expect("recovers", look["agree"], stuck, look)
        if rows is None:
            return
        book = self.books[look["book"]]
        self.nothing_made_up(look, book)
        if look.get("only") or look.get("cached"):
            return
        present = {t["receipt"] for t in book if t["receipt"] in rows}
        torn = self.torn(look, book, present)
        at_writer = settled or self.check.is_at_writer(look)
        self.expect("transactions_whole", not torn, f"{len(torn)} rows are off, such as {torn[:3]}", look)
        for transaction in book:
            self.kept(look, transaction, transaction["receipt"] in present, at_writer)
        if settled:
            self.repaired(look, book, present)
        for receipt in present:
            self.shown_since.setdefault(receipt, look["t1"])
            if settled and look["agree"]:
                self.settled_since.setdefault(receipt, look["t1"])

    def nothing_made_up(self, look, book):
        by_number = {transaction["number"]: transaction for transaction in book}
        for row, (stamp, _) in look["rows"].items():
            writer = by_number.get(stamp)
            sent = writer and writer["t0"] < look["t1"] and any(t is writer for t in self.touching[row])
            if not sent or writer["outcome"] == "refused":
                promise = "refused_is_never_seen" if sent else "no_wrong_data"
                self.expect(promise, False, f"{row} was written by {stamp}", look, writer or {})
        for transaction in book:
            if transaction["deletes"] and self.is_certain(transaction) and transaction["t1"] < look["t0"]:
                for row in transaction["deletes"]:
                    if look.get("only") in (None, row) and look.get("cached") != "receipts":
                        self.expect("deletes_last", row not in look["rows"], f"{row} is back", look, transaction)

    def torn(self, look, book, present):
        """The rows that are not as the receipts imply."""
        rows, sums, stamps = look["rows"], collections.Counter(), collections.defaultdict(set)
        applied = [transaction for transaction in book if transaction["receipt"] in present]
        expected = {note: t["number"] for t in applied for note in t["adds"]}
        wrong = [note for t in applied for note in t["edits"] + t["deletes"] if note not in expected]
        expected |= {note: t["number"] for t in applied for note in t["edits"]}
        expected |= {note: None for t in applied for note in t["deletes"]}
        for transaction in applied:
            for account, amount in transaction["moves"].items():
                sums[account] += amount
                stamps[account].add(transaction["number"])
        for row in (rows.keys() | expected.keys() | stamps.keys()) - present:
            stamp, value = rows.get(row, (None, None))
            right = stamp in stamps[row] and value == sums[row] if row in stamps else stamp == expected.get(row)
            wrong += [row] * (not right)
        return sorted(wrong)

    def kept(self, look, transaction, present, at_writer):
        receipt, now = transaction["receipt"], self.check.epoch_seen.before(look["t1"])
        if self.settled_since.get(receipt, math.inf) < look["t0"]:
            self.expect("transactions_kept", present, "gone, though both sites had it", transaction, look)
        elif at_writer and self.is_known(transaction, look["t0"]):
            holds = present or any(epoch <= now for epoch in self.excuses[receipt])
            self.expect("transactions_kept", holds, "gone, and in no report", transaction, look)

    def is_known(self, transaction, by):
        """One that got no answer may be read and then undone, if its database's primary is replaced."""
        if self.is_certain(transaction):
            return transaction["t1"] < by
        shown = self.shown_since.get(transaction["receipt"], math.inf)
        struck = (transaction["site"], *(f"{transaction['site']}-rows-{index}" for index in (0, 1)))
        faults = [fault for fault in self.check.of["fault"] if any(word in struck for word in fault["words"][1:])]
        return shown < by and not any(transaction["t0"] - 15 < f["t1"] and f["t0"] < shown + 1 for f in faults)

    def repaired(self, look, book, present):
        """With nothing open, the reports say what the tables show, and each conflict has its cause."""
        latest = {report.name: report for report in self.readings if report.when < look["t0"]}
        for transaction in book:
            receipt = transaction["receipt"]
            lines = [(report.lines[receipt], report) for report in latest.values() if receipt in report.lines]
            if not lines:
                continue
            line, report = max(lines, key=lambda pair: version_of(pair[0]))
            holds = (line["state"] == "restored") == (receipt in present)
            self.expect("repair", holds, "the report says otherwise than the tables", line, transaction, look)
            if self.is_certain(transaction):
                ended = line["state"] in ("restored", "conflict", "given_up")
                self.expect("repair", ended, "acknowledged, and dropped", line, transaction)
            if line["state"] == "restored" and line["finding"] in LOSSES:
                sharing = {
                    t["receipt"] for row in rows_of(transaction) for t in self.touching[row]
                } & report.lines.keys()
                fell = [report.lines[r] for r in sharing if report.lines[r]["state"] in ("conflict", "given_up")]
                self.expect("transactions_whole", not fell, "replayed without one that shares a row", line, *fell[:1])
            if line["state"] == "conflict":
                caused = self.has_rival(transaction, report, latest.values())
                self.expect("conflicts_have_rivals", caused, "nothing else wrote its rows", line, transaction)

    def has_rival(self, transaction, report, reports):
        """Lost transactions that share a row fall together, so a rival of any of them will do."""
        group, waiting = {transaction["receipt"]}, [transaction]
        while waiting:
            member = waiting.pop()
            line = report.lines[member["receipt"]]
            if line["state"] == "given_up":
                return True
            for rival in (t for row in rows_of(member) for t in self.touching[row] if t["outcome"] != "refused"):
                receipt = rival["receipt"]
                if receipt in group:
                    continue
                if receipt in report.lines:
                    group.add(receipt)
                    waiting.append(rival)
                    continue
                versions = [version_of(other.lines[receipt]) for other in reports if receipt in other.lines]
                unplaced = not rival["version"] and rival["t1"] > member["t0"]
                if unplaced or max([*versions, rival["version"] or (0, 0)]) > version_of(line):
                    return True
        return False


def by_time(event):
    return event["t1"]
