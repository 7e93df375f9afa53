"""Judges a record: python check.py RECORD. journal/checks/independent-check-adoption.md states the rules."""

import collections
import json
import math
import sys
from decimal import Decimal
from pathlib import Path

from record import SITES, load

RULES = """acknowledged_kept refused_absent whole possible_state invariants deletes_last numbers_once bypass_refused
first_copy columns_kept no_table_conflict undone_is_listed sites_equal file_bytes file_headers file_deletes_last
file_kept old_code_followed commands recovers""".split()  # noqa: SIM905
CHANGING_COLUMNS = {"memo", "grade", "legacy"}


def parse(text):
    return text and json.loads(text, parse_float=Decimal)


def version(text):
    return tuple(map(int, text.split("-")))


class Judge:
    def __init__(self, events):
        self.of = collections.defaultdict(list)
        for event in events:
            self.of[event["event"]].append(event)
        self.start, self.events = events[0]["t"], events
        self.tried, self.offences = collections.Counter(), collections.defaultdict(list)
        self.txs = {e["tx"]: e | {"t0": e["t"], "outcome": "refused", "numbers": []} for e in self.of["begin"]}
        for event in self.of["commit"]:
            writes = {key: parse(text) for key, text in event["writes"].items()}
            self.txs[event["tx"]] |= event | {"asked": event["t"], "outcome": "unknown", "writes": writes}
        for event in self.of["end"]:
            tx = self.txs[event["tx"]]
            tx |= {"outcome": event["outcome"], "t1": event["t"], "numbers": event["numbers"] or tx["numbers"]}
        self.acknowledged = [tx for tx in self.txs.values() if tx["outcome"] == "acknowledged"]
        self.acknowledged.sort(key=lambda tx: tx["t1"])
        self.adopted = min((e["t"] for e in self.of["adopted"]), default=math.inf)
        self.writers = [(e["t"], e.get("writer")) for e in events if e["event"] in ("moving", "moved")]
        self.grades, self.ever_seen, self.settled = {}, set(), {}

    def require(self, rule, holds, event, *words):
        self.tried[rule] += 1
        if not holds:
            self.offences[rule].append((round(event["t"] - self.start, 2), event.get("site"), *words))

    def at_writer(self, read):
        """Whether the whole read fell while its site was known to be the writer."""
        writer = "east"
        for time, site in self.writers:
            if time <= read["t0"]:
                writer = site
            elif time <= read["t"]:
                return False
        return writer == read["site"]

    def changing(self, read):
        ends = [e["t"] for e in self.of["changed"]] + [math.inf]
        return any(e["t"] <= read["t"] and read["t0"] <= end for e, end in zip(self.of["changing"], ends, strict=False))

    def changing_at_standby(self, tx):
        writer = [site for time, site in [(0, "east"), *self.writers] if site and time <= tx["t0"]][-1]
        return tx["site"] != writer and self.changing(tx)

    def tables(self):
        self.deleters, self.writers_of = {}, collections.defaultdict(list)
        for tx in sorted((tx for tx in self.txs.values() if "asked" in tx), key=lambda tx: -tx["asked"]):
            for key in tx["writes"]:
                self.writers_of[key].append(tx)  # Newest first. Row locks order those that share a row.
            if tx["outcome"] == "acknowledged":
                self.deleters |= dict.fromkeys(tx["deletes"], tx)
        readers = collections.defaultdict(list)
        for look in self.of["look"]:
            readers[look["by"]].append(look)
        for looks in readers.values():
            self.follow(looks)
        for probe in self.of["probe"]:
            self.deletes_last(probe, probe["rows"])

    def deletes_last(self, read, keys):
        back = [key for key in keys if key in self.deleters and self.deleters[key]["t1"] < read["t0"]]
        self.require("deletes_last", not back, read, back[:3])

    def follow(self, looks):
        """One process's looks. A transaction is present if its receipt is."""
        rows, live, present, wrong, loose, owed, told, extras = {}, {}, set(), set(), set(), set(), 0, False
        commands = [e for e in self.of["command"] if e["words"][0] == "adopt"]
        commands = commands[:1] + [e for e in commands if "--observe" not in e["words"]]
        for look in looks:
            touched, came, went = set(look["changed"]), set(), set()
            for key, text in look["changed"].items():
                before, row = rows.pop(key, None), parse(text)
                live.pop(key, None)
                if row:
                    rows[key] = row
                if key.startswith("receipts/"):
                    went |= {before["tx"]} if before else set()
                    came |= {row["tx"]} if row else set()
                    if row and "grade" in row and self.at_writer(look):
                        self.grades.setdefault((key, row["tx"]), (look["t"], row["grade"]))
                        self.grades[key, row["tx"]] = min(self.grades[key, row["tx"]], (look["t"], row["grade"]))
                elif row and not key.startswith("extras/"):
                    live[key] = row
            came, went = came - went, went - came
            present |= came
            present -= went
            self.ever_seen |= came
            for name in came | went:
                touched |= self.txs.get(name, {}).get("writes", {}).keys()
            if extras != (extras := look["extras"]):
                touched |= {key for key in self.writers_of if key.startswith("extras/")}
            for name in came:
                self.require(
                    "refused_absent", self.txs.get(name, {}).get("outcome", "refused") != "refused", look, name
                )
            self.whole(look, rows, present, touched | wrong, wrong)
            loose = {n for n in (present if went else loose | came) if not present.issuperset(self.rests_on(n))}
            self.require("possible_state", not loose, look, sorted(loose)[:3])
            self.invariants(look, live)
            self.deletes_last(look, live)
            while told < len(self.acknowledged) and self.acknowledged[told]["t1"] < look["t"]:
                owed.add(self.acknowledged[told]["tx"])
                told += 1
            owed = (owed | {n for n in went if self.txs.get(n, {}).get("outcome") == "acknowledged"}) - present
            if self.at_writer(look) or look["settle"]:
                lacking = sorted(name for name in owed if self.txs[name]["t1"] < look["t0"])
                self.require("acknowledged_kept", not lacking, look, len(lacking), lacking[:3])
            if look["site"] == "west" and len(commands) > 1:
                self.require("first_copy", not commands[0]["t"] < look["t0"] < look["t"] < commands[1]["t0"], look)
            if look["settle"]:
                self.settled[look["settle"], look["site"]] = dict(rows), set(present), look

    def rests_on(self, name):
        return self.txs.get(name, {}).get("rests_on", ())

    def whole(self, look, rows, present, keys, wrong):
        """Each row is what the newest present transaction that wrote it left there."""
        wrong.clear()
        parts, columns = [], []
        for key in keys:
            if key.startswith("extras/") and not look["extras"]:
                continue
            writer = next((tx for tx in self.writers_of.get(key, ()) if tx["tx"] in present), None)
            wanted, row = (writer and writer["writes"][key]) or {}, rows.get(key, {})
            differing = {name for name in wanted.keys() | row.keys() if wanted.get(name) != row.get(name)}
            if differing - CHANGING_COLUMNS:
                parts.append((key, wanted, row))
                wrong.add(key)
            elif "memo" in differing:
                columns.append((key, wanted, row))
                wrong.add(key)
        self.require("whole", not parts, look, len(parts), parts[:2], look.get("delay_s"))
        if self.at_writer(look) or not self.changing(look):  # The standby may be read while it lacks a column.
            self.require("columns_kept", not columns, look, len(columns), columns[:2])

    def invariants(self, look, live):
        """These need nothing from the record of transactions."""
        total, children = 0, collections.Counter()
        for key, row in live.items():
            if key[0] == "a":
                total += row["balance"]
            elif key[0] == "p":
                children[row["id"]] -= row["children"]
            else:
                children[row["parent"]] += 1
        uneven = [parent for parent, count in children.items() if count]
        self.require("invariants", total == 0 and not uneven, look, total, uneven[:3])

    def numbers(self):
        owners = {}
        for tx in self.txs.values():
            for number in tx["numbers"]:
                if number.startswith("extras") and tx["outcome"] == "refused" and self.changing_at_standby(tx):
                    continue  # That table is not adopted yet, so the standby's sequence is still an ordinary one.
                first = owners.setdefault(number, tx)
                both = [(each["tx"], each["outcome"]) for each in (first, tx)]
                self.require("numbers_once", first is tx, tx, number, both)
            if tx["how"] == "bypass":
                self.require("bypass_refused", tx["outcome"] != "acknowledged", tx, tx["tx"])

    def operations(self):
        for event in self.of["command"]:
            self.require("commands", event["outcome"] in event["expect"], event, event["words"], event["reason"])
            if event["words"][0] == "failover" and event["t0"] > self.adopted:
                self.require("commands", event["answer"].get("complete"), event, "incomplete")
        for event in self.of["recovery"]:
            self.require("recovers", event["recovered"], event)
        for event in self.of["exit"]:
            self.require("recovers", event["code"] == -9, event, "a client died by itself")
        self.require("recovers", self.of["finished"], self.events[-1], "the run did not finish")
        listed = set()
        for report in self.of["report"]:
            lines = [line for line in report["lines"] if line["kind"].startswith("table:")]
            listed |= {f"{line['kind'].split('_')[-1]}/{line['key']}" for line in lines}
            ended = ("removed", "restored") if report["stage"] == "rejoin" else ("open", "removed", "restored")
            bad = [line for line in lines if line["finding"] == "lost" or line["state"] not in ended]
            self.require("no_table_conflict", not bad, report, len(bad), bad[:2])
        for event in self.of["settle"]:
            self.settle(event, listed)

    def settle(self, event, listed):
        conflicts = event["conflicts"]
        bad = conflicts is None or [each for each in conflicts if each["kind"].startswith("table:")]
        self.require("no_table_conflict", not bad, event, bad)
        self.require("recovers", event["status"].get("at_risk_keys") == 0, event, "the standby did not catch up")
        both = [self.settled.get((event["settle"], site)) for site in SITES]
        self.require("sites_equal", all(both), event, "a site served no tables")
        if all(both):
            (east, present, look), (west, _, _) = both
            differing = [(k, east.get(k), west.get(k)) for k in east.keys() | west.keys() if east.get(k) != west.get(k)]
            self.require("sites_equal", not differing, event, len(differing), differing[:2])
            for rows in (east, west):
                known = {key: self.grades.get((key, row["tx"])) for key, row in rows.items() if "grade" in row}
                changed = [key for key, first in known.items() if first and first[1] != rows[key]["grade"]]
                self.require("columns_kept", not changed, event, len(changed), changed[:3])
            for name in self.ever_seen - present:
                if name in self.txs and self.txs[name].get("asked", math.inf) < look["t0"]:
                    omitted = sorted(self.txs[name]["writes"].keys() - listed)
                    self.require("undone_is_listed", not omitted, event, name, omitted[:3])
        files = {site: {} for site in SITES}
        for read in self.of["get"]:
            if read["settle"] == event["settle"]:
                files[read["site"]][read["name"]] = read["digest"]
        for name in {old["name"] for old in self.of["old"]}:
            shown = [files[site].get(name, f"unserved at {site}") for site in SITES]
            self.require("sites_equal", shown[0] == shown[1], event, name, shown)

    def files(self):
        answers, writes = {e["write"]: e for e in self.of["answer"]}, collections.defaultdict(list)
        fences = [e["t"] for e in self.of["command"] if e["words"][0] == "failover"]
        for old in self.of["old"]:
            writes[old["name"]].append(old | {"outcome": "old", "t1": old["t"]})
        for sent in self.of["send"]:
            answer = answers.get(sent["write"], {"outcome": "unknown"})
            fence = min((time for time in fences if time > sent["t"]), default=math.inf)
            ended = fence if answer["outcome"] == "unknown" else answer["t"]
            writes[sent["name"]].append(sent | answer | {"t0": sent["t"], "t1": ended})
        ends = [e["t"] for e in self.of["report"] if e["stage"] == "rejoin"] + [math.inf]
        firsts = [e for e in self.of["report"] if e["stage"] == "failover"]
        self.losses = [
            (fence, end, {line["key"]: version(line["version"]) for line in report["lines"] if line["kind"] == "media"})
            for fence, end, report in zip(fences, ends, firsts, strict=False)
        ]
        for read in self.of["get"]:
            self.file(read, [write for write in writes[read["name"]] if write["t0"] < read["t"]])

    def reported(self, read, write):
        return any(
            since <= read["t"] and read["t0"] <= until and lines.get(read["name"], (0, 0)) >= version(write["version"])
            for since, until, lines in self.losses
        )

    def file(self, read, writes):
        name, current = read["name"], self.at_writer(read) or read["settle"]
        sources = [w for w in writes if w["digest"] == read["digest"] and w["outcome"] != "refused"]
        if read["digest"]:
            self.require("file_bytes", sources, read, name, read["digest"])
        elif current or read["t0"] > self.adopted:
            self.require("file_kept", sources, read, name, "denied, though nobody deleted it")
        if not sources:
            return
        source = max(sources, key=lambda write: write["t1"])
        if read["digest"]:
            wanted = source.get("headers", {})
            self.require("file_headers", read["headers"] == wanted, read, name, read["headers"], wanted)
        later = [w for w in writes if w["t1"] < read["t0"] and w["t0"] > source["t1"] and w["digest"] != read["digest"]]
        done = [w for w in writes if w["outcome"] == "acknowledged" and w["t1"] < read["t0"] and read["digest"]]
        later += [w for w in done if version(w["version"]) > version(read["version"])]
        told = [write for write in later if write["outcome"] == "acknowledged"]
        if read["digest"]:
            deletes = [write["write"] for write in told if not write["digest"]]
            self.require("file_deletes_last", not deletes, read, name, deletes, read["version"])
        if current:
            lost = [(w["write"], w["version"]) for w in told if w["digest"] and not self.reported(read, w)]
            self.require("file_kept", not lost, read, name, lost, read.get("version"), source["outcome"])
        if read["t0"] > self.adopted and name.startswith("legacy"):
            missed = [w for w in later if w["outcome"] == "old" and (current or not w["digest"])]
            self.require("old_code_followed", not missed, read, name)


def judge(events):
    verdict = Judge(events)
    verdict.tables()
    verdict.numbers()
    verdict.operations()
    verdict.files()
    return verdict


if __name__ == "__main__":
    verdict = judge(load(Path(sys.argv[1])))
    for rule in RULES:
        found = sorted(verdict.offences[rule], key=lambda offence: offence[0])
        state = f"BROKE {len(found)} times" if found else "held" if verdict.tried[rule] else "not tested"
        print(f"{rule}: {state}, in {verdict.tried[rule]} tests")
        for offence in found[:3] + found[3:][-1:]:
            print("   ", str(offence)[:600])
    print("transactions:", dict(collections.Counter(tx["outcome"] for tx in verdict.txs.values())))
    print("requests:", counts := {e: len(verdict.of[e]) for e in ("begin", "look", "probe", "send", "get", "unserved")})
    print("in all:", sum(counts.values()))
    sys.exit(any(verdict.offences.values()))
