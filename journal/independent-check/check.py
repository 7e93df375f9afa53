"""Checks records against each promise: python check.py RECORD...

It knows only what the manual says. Exit code 1 means that a promise was broken.
"""

import bisect
import collections
import itertools
import json
import math
import sys
from pathlib import Path

import extras
import health
from ledger import LOSSES, Ledger, version_of

PROMISES = (
    "one_writer",
    "refused_is_never_seen",
    "switch_loses_nothing",
    "switch_pause",
    "report_omits_nothing",
    "report_in_time",
    "deletes_last",
    "no_wrong_data",
    "page_needs_its_file",
    "writer_reads_its_writes",
    "conditions_hold",
    "at_most_once",
    "old_disk_hides_nothing",
    "bodies_return",
    "transactions_whole",
    "transactions_kept",
    "numbers_once",
    "findings_are_true",
    "conflicts_have_rivals",
    "conflicts_settle",
    "buckets_adopt",
    "django_files",
    "django_cache",
    "columns_kept",
    "gauges",
    "no_false_alarms",
    "abort",
    "stores_verified",
    "readiness",
    "shards_go_on",
    "repair",
    "recovers",
    "interface",
)
EXIT_CODES = {"done": (0,), "refused": (2, 3), "aborted": (4,), "needs_attention": (5,), "unknown": (6,)}
NOTHING = (0, 0)


def load(path):
    events = [json.loads(line) for line in Path(path).read_text().split("\n")[:-1]]
    for event in events:
        for field in ("version", "if_match"):
            if event.get(field):
                event[field] = tuple(event[field])
    return events


def acknowledged(call):
    return call["status"] in (200, 201, 204)


def refused(call):
    status = call["status"]
    return status in ("unsent", 307, 503) or (status != "silence" and 400 <= status < 500)


class Highest:
    """The highest value that had been seen before a given time."""

    def __init__(self, pairs, least):
        pairs = sorted(pairs)
        self.times = [when for when, _ in pairs]
        self.values = list(itertools.accumulate((value for _, value in pairs), max, initial=least))

    def before(self, when):
        return self.values[bisect.bisect_left(self.times, when)]


class Check:
    def __init__(self, events):
        self.offences = {promise: [] for promise in PROMISES}
        self.tested = collections.Counter()
        self.of = collections.defaultdict(list)
        self.calls = collections.defaultdict(list)
        self.tries = collections.defaultdict(list)
        for event in extras.plant(events):
            self.of[event["event"]].append(event)
            if "key" in event:
                self.calls[event["key"]].append(event)
            if "write" in event:
                self.tries[event["write"]].append(event)
        self.by_digest = {call["digest"]: call["write"] for call in self.of["write"] if "digest" in call}
        self.first_acks = [call for call in self.of["write"] if acknowledged(call) and "resend" not in call]
        self.longest_pause = 0
        self.epochs()
        self.reports()
        self.damage()
        self.commands()
        self.sweeps()
        self.trios()
        self.keys = {key: Key(self, key, calls) for key, calls in self.calls.items() if calls}
        self.ledger = Ledger(self)
        self.false_findings()
        self.resolutions()
        for rule in extras.RULES + health.RULES:
            rule(self)

    def expect(self, promise, holds, what, *evidence):
        self.tested[promise] += 1
        if not holds:
            self.offences[promise].append((what, *evidence))

    def epochs(self):
        claims = [(call["t1"], call["version"][0], call["site"], call) for call in self.first_acks]
        for command in self.of["command"]:
            answer = command["answer"]
            moves = command["words"][0] in ("switch", "failover") and "--dry-run" not in command["words"]
            if moves and answer.get("outcome") == "done" and answer["writer"]:
                claims.append((command["t1"], answer["epoch"], answer["writer"], command))
        self.site_of = {}
        for _, epoch, site, claim in claims:
            self.expect("one_writer", self.site_of.setdefault(epoch, site) == site, "two sites in one epoch", claim)
        self.epoch_seen = Highest([claim[:2] for claim in claims], 0)
        for call in self.first_acks:
            current = call["version"][0] >= self.epoch_seen.before(call["t0"])
            self.expect("one_writer", current, "acknowledged in an epoch that had ended before it was sent", call)
        self.last_sent = {}
        for call in self.first_acks:
            self.last_sent[call["version"][0]] = max(call["t0"], self.last_sent.get(call["version"][0], 0))

    def is_at_writer(self, call):
        """Whether the site was known to write before the call began, and went on writing until after it ended."""
        began = self.epoch_seen.before(call["t0"])
        for epoch in sorted(epoch for epoch in self.site_of if epoch >= began):
            if self.site_of[epoch] != call["site"] or not began:
                return False
            if self.last_sent.get(epoch, 0) > call["t1"]:
                return True
        return False

    def reports(self):
        """Only a report's first reading excuses a loss, unless the report said that it was incomplete."""
        self.lines, self.failovers, self.states = collections.defaultdict(list), {}, collections.defaultdict(list)
        final = {}
        for report in self.of["report"]:
            operation, lines = report["operation"], report["lines"]
            first = operation["operation"] not in self.failovers
            self.failovers.setdefault(operation["operation"], operation)
            final[operation["operation"]] = report
            keys = [f"{line['kind']}/{line['key']}" for line in lines]
            for key, line in zip(keys, lines, strict=True):
                version = tuple(map(int, line["version"].split("-")))
                self.states[key].append((version, line["state"]))
                if first or not operation["complete"]:
                    self.lines[key].append((version, operation["epoch"], line["finding"]))
            if first:
                self.expect("interface", len(keys) == len(set(keys)), "two lines for one key", operation)
                counted = operation["counts"] == collections.Counter(line["finding"] for line in lines)
                verified = operation.get("stores_verified", True)  # Until then, the report may grow.
                counted = counted or (not verified and sum(operation["counts"].values()) <= len(lines))
                self.expect("report_in_time", verified or "awaited" not in operation, "never verified", operation)
                self.expect("interface", counted or not operation["complete"], "counts are not of the lines", operation)
                self.expect("report_in_time", operation["seconds"] <= 300, "over five minutes", operation)
                whole = operation["complete"] or operation["order"]["confirm_down"] or operation["complete"] is None
                whole = whole or any(e["t0"] < report["t1"] < self.first_adopted(e["t0"]) for e in self.of["adopted"])
                self.expect("report_in_time", whole, "incomplete, though enough places answered", operation)
        gave_up = [command["t0"] for command in self.of["command"] if "--give-up-on" in command["words"]]
        self.report_lines = sum(len(report["lines"]) for report in final.values())
        for report in final.values():
            listings = [c for c in self.of["command"] if c["words"] == ["conflicts", "list"] and c["t0"] > report["t1"]]
            if not listings or (self.of["stuck"] and listings[0]["t0"] > self.of["stuck"][0]["t1"]):
                continue
            listed = {(found["kind"], found["key"]) for found in listings[0]["answer"]["conflicts"]}
            for line in report["lines"]:
                kept = line["state"] != "conflict" or (line["kind"], line["key"]) in listed
                self.expect("repair", kept, "a conflict that is not listed", line)
                calls = self.calls[f"{line['kind']}/{line['key']}"]
                rivals = {call["write"] for call in calls if "write" in call and not refused(call)}
                if (
                    line["state"] == "conflict"
                    and not line["kind"].startswith("table:")
                    and not extras.is_djangos(line)
                ):
                    self.expect("conflicts_have_rivals", len(rivals) > 1, "a conflict with nothing", line)
                ordered = line["state"] != "given_up" or any(when < report["t1"] for when in gave_up)
                self.expect("repair", ordered, "given up on nobody's word", line)
                self.expect("repair", line["state"] != "open", "open, though status counts none", line, report["t1"])

    def first_adopted(self, since):
        """When `adopt` first said `done` of the copy that began then."""
        runs = [c for c in self.of["command"] if c["words"] == ["adopt"] and c["t0"] > since]
        return min((run["t1"] for run in runs if run["answer"].get("outcome") == "done"), default=math.inf)

    def damage(self):
        """A line of the damage report excuses only a key that was written while the writer's database went back."""
        self.damaged = collections.defaultdict(set)
        for report in self.of["damage"]:
            for line in report["lines"]:
                key, version = f"{line['kind']}/{line['key']}", tuple(map(int, line["version"].split("-")))
                if self.taken_back(self.calls[key]) and line["finding"] in ("lost", "maybe_lost"):
                    self.damaged[key].add(version)
                    self.states[key].append((version, line["state"]))
        for event in self.of["vanished"]:
            self.expect("bodies_return", not event["left"], "files stay away with no command", event)

    def false_findings(self):
        """A finding needs a cause, and one loss has one finding."""
        reported = {}
        for report in self.of["report"]:
            for line in report["lines"]:
                if line["finding"] in LOSSES and not extras.is_djangos(line):
                    reported[line["kind"], line["key"], line["version"]] = report["operation"]["operation"]
                    self.was_lost(line, report["operation"])
        disks = [f for f in self.of["fault"] if f["words"][0] in ("wipe", "restore", "remove")]
        seen, since = set(), 0
        for report in self.of["damage"]:
            for line in report["lines"]:
                name = line["kind"], line["key"], line["version"]
                ours = f"{line['kind']}/{line['key']}" in self.keys or self.ledger.touching.get(line["key"])
                if name in seen or not ours:
                    continue
                seen.add(name)
                causes = [fault for fault in disks if fault["t0"] < report["t1"]]
                if line["finding"] in LOSSES:
                    self.expect("findings_are_true", name not in reported, f"also in {reported.get(name)}", line)
                    causes = [f for f in causes if f["t1"] > since and f["words"][1].partition("-")[2][:4] in "rows"]
                    causes = causes or self.restarted_under(line)
                self.expect("findings_are_true", causes, "damage, though no such disk was lost", line, report["t1"])
            self.expect("findings_are_true", True, "")
            since = max((e["t1"] for e in self.of["episode"] if e["t1"] < report["t1"]), default=0)
        for audit in self.of["audit"]:
            whole = audit["operation"].get("complete") and audit["lines"] is not None
            self.expect("recovers", whole, "the last audit is not complete", audit["operation"])
            for line in audit["lines"] or ():
                # The manual leaves strays to the audit, and bytes from an old disk or a hint into a wiped Cassandra.
                old = {name for f in disks if f["words"][0] == "restore" for name in f["words"][1:]}
                old |= {f"{f['words'][1]}-content-0" for f in disks if f["words"][0] == "wipe"}
                sites = [site for site in ("east", "west") if site in line.get("note", "")]
                stores = [f"{site}-{store}-0" for site in sites for store in line.get("stores", ())]
                bodies = stores and all(name in old and name.split("-")[1] in ("blobs", "content") for name in stores)
                harmless = line["finding"] == "orphan" or (line["finding"] == "resurrected" and bodies)
                self.expect("recovers", harmless, "the last audit finds what no repair had", line)
        for command in self.of["command"]:
            if command.get("healthy"):
                tables = command["answer"].get("tables", {})
                sound = command["answer"].get("outcome") == "done" and not any(t["mended"] for t in tables.values())
                self.expect("recovers", sound, "the last adopt has rows to mend", command)

    def restarted_under(self, line):
        """The manual lists a write as maybe lost if it got no answer, and its database restarted while it was open."""
        key = self.keys.get(f"{line['kind']}/{line['key']}")
        if line["finding"] != "maybe_lost" or (key and any(ack["version"] == version_of(line) for ack in key.acks)):
            return []
        if key:
            open_ = [call for call in key.writes if not acknowledged(call)]
        else:
            open_ = [t for t in self.ledger.touching[line["key"]] if t["outcome"] != "acknowledged"]
        faults = [f for f in self.of["fault"] if f["words"][0] in ("kill", "wipe", "restore", "fill", "pause")]
        faults = [f for f in faults if any("-rows-" in name or "-" not in name for name in f["words"][1:])]
        return [f for f in faults if any(call["t0"] < f["t1"] and f["t0"] < call["t1"] + 5 for call in open_)]

    def was_lost(self, line, operation):
        """`lost` says that the row committed, and that the new writer lacks it."""
        version, key = version_of(line), self.keys.get(f"{line['kind']}/{line['key']}")
        if key:
            sent = not all(map(refused, key.writes))
            kept = [r for r in key.reads if r["status"] == 200 and r["version"] == version and self.is_at_writer(r)]
            kept = [read for read in kept if self.epoch_seen.before(read["t0"]) >= operation["epoch"]]
            self.expect("findings_are_true", not kept, "reported lost, and served by the new writer", line, *kept[:1])
        else:
            sent = any(t["outcome"] != "refused" for t in self.ledger.touching.get(line["key"], ()))
        self.expect("findings_are_true", sent or line["finding"] != "lost", "a refused write is called lost", line)

    def resolutions(self):
        for event in self.of["resolved"]:
            before, after, stranded = event["before"], event["after"], (event["stranded"] or "")[:24]
            version = version_of(event["conflict"])
            deletes = self.keys["{kind}/{key}".format(**event["conflict"])].deletes
            if event["keep"] == "current":
                holds = event["outcome"] == "done" and after == before
            elif event["outcome"] == "refused":  # Also if the key was deleted, and then written anew.
                holds = after == before and any(not acknowledged(d) or d["version"] > version for d in deletes)
            else:
                undone = before["status"] == 404 and any(acknowledged(d) and d["version"] > version for d in deletes)
                holds = event["outcome"] == "done" and after["digest"] == stranded and not undone
            self.expect("conflicts_settle", holds, "the key is not as the operator chose", event)

    def taken_back(self, calls):
        """The times that the writer's database went back past one of these writes."""
        writes = [call for call in calls if call["event"] == "write" and not refused(call)]
        return [e for e in self.of["went_back"] if any(e["t0"] < w["t1"] and w["t0"] < e["t1"] for w in writes)]

    def commands(self):
        acks = sorted(self.first_acks, key=lambda call: call["t1"])
        times = [call["t1"] for call in acks]
        for command in self.of["command"]:
            answer, words = command["answer"], command["words"]
            if not command["killed"]:
                codes = EXIT_CODES.get(answer.get("outcome"), (0, 5))
                self.expect("interface", command["code"] in codes, "a wrong exit code, or none", command)
            if command.get("changes_nothing"):
                around = acks[bisect.bisect(times, command["t0"]) - 1 : bisect.bisect(times, command["t1"] + 0.3)]
                holds = len({call["site"] for call in around}) < 2
                holds = holds and ("--dry-run" in words or answer.get("outcome") == "refused")
                self.expect("interface", holds, "a dry run, or an order for another epoch, was carried out", command)
            if not command.get("links_and_nodes_whole"):
                continue
            start = max(bisect.bisect(times, command["t0"]) - 1, 0)
            end = bisect.bisect(times, command["t1"] + 1) + 1
            pause = max((b - a for a, b in itertools.pairwise(times[start:end])), default=math.inf)
            self.longest_pause = max(self.longest_pause, pause)
            limit = min(float(words[words.index("--max-pause-s") + 1]) + 1.5, 60)  # 1.5 s is the clients' own delay.
            self.expect("switch_pause", pause <= limit, f"writes paused for {pause:.1f} s", command)
            after = next((call for call in acks[start:] if call["t0"] > command["t1"]), None)
            if after and answer.get("outcome") in ("done", "aborted", "refused"):
                truthful = (after["site"] == words[2]) == (answer["outcome"] == "done")
                overlapped = any(c["killed"] and 0 < command["t0"] - c["t0"] < 20 for c in self.of["command"])
                self.expect("switch_pause", truthful or overlapped, "the outcome names the wrong site", command, after)
        for event in self.of["stuck"] + self.of["needed_a_failover"] + self.of["crashed"]:
            self.expect("recovers", False, event["event"], event)

    def sweeps(self):
        last = collections.defaultdict(dict)
        for read in self.of["read"]:
            if "sweep" in read:
                last[read["sweep"], read["key"]][read["site"], read.get("process")] = read
        checkpoints = {event["t0"] for event in self.of["checkpoint"]}
        read_backs = {event["t0"] for event in self.of["read_back"]}
        switched = {event["t0"] for event in self.of["switched"]}
        for read in self.of["read"]:
            if read.get("sweep") in switched:
                whole = "missing" not in (read.get("detail") or "")
                self.expect("switch_loses_nothing", whole, "the new writer lacks a body", read)
        self.settled, self.missing = collections.defaultdict(list), collections.defaultdict(list)
        for (sweep, key), by_site in last.items():
            reads = list(by_site.values())
            if sweep in checkpoints:
                shown = {(read["status"], read.get("version"), read.get("digest")) for read in reads}
                agree = len(shown) == 1 and reads[0]["status"] in (200, 404)
                self.expect("recovers", agree, "two processes differ, or the key stays unavailable", *reads)
                if agree:
                    self.settled[key].append(max(reads, key=lambda read: read["t1"]))
            elif sweep in read_backs:
                self.missing[key] += [r for r in reads if r["status"] == 503 and "missing" in (r["detail"] or "")][:1]

    def trios(self):
        trios = collections.defaultdict(list)
        for read in self.of["read"]:
            if "trio" in read:
                trios[read["trio"]].append(read)
        for reads in trios.values():
            if len(reads) == 3 and all(r["status"] == 404 or "missing" in (r.get("detail") or "") for r in reads[::2]):
                gone = any(state == "given_up" for _, state in self.states[reads[0]["key"]])
                holds = reads[1]["status"] != 200 or gone or not self.had_file(reads[1], reads[0]["key"])
                self.expect("page_needs_its_file", holds, "served without its file", *reads)

    def had_file(self, read, file):
        """A page that was written while its file was lost has a dead link, which is allowed."""
        sent = [call for call in self.tries[self.by_digest.get(read["digest"])] if not refused(call)]
        lost_in = [epoch for _, epoch, finding in self.lines[file] if finding in ("lost", "maybe_lost")]
        return sent and not any(epoch <= read["version"][0] for epoch in lost_in)


class Key:
    """The rules that concern one key."""

    def __init__(self, check, key, calls):
        self.check, self.key, self.expect = check, key, check.expect
        self.writes = [call for call in calls if call["event"] == "write"]
        self.reads = [call for call in calls if call["event"] == "read"]
        self.acks = [call for call in self.writes if acknowledged(call)]
        self.write_at, self.known_since = {}, {}
        self.versions_of = collections.defaultdict(set)
        for call in calls:
            self.well_formed(call)
            if acknowledged(call):
                self.trace(call)
        self.deletes = [call for call in self.writes if call["method"] == "DELETE" and not refused(call)]
        self.known = Highest([(when, version) for version, when in self.known_since.items()], NOTHING)
        had = check.settled[key] + [call for call in self.writes if call.get("old")]
        self.settled = Highest([(call["t1"], call["version"] or NOTHING) for call in had], NOTHING)
        self.deletes_last()
        for call in calls:
            if call["status"] == 404 or (call["status"] == 200 and call["event"] == "read"):
                self.fresh(call)
        self.dangling()
        self.in_order()
        self.repairs()
        self.conflicts()

    def well_formed(self, call):
        status = call["status"]
        if status in ("unsent", "silence"):
            return
        holds = call["answered_by"] == call["site"] and (not acknowledged(call) or call["version"])
        if status == 307:
            holds = holds and call["sent_on_to"] and call["site"] not in call["sent_on_to"]
        elif status >= 400:
            holds = holds and call["detail"] and (call["event"] == "write" or status in (404, 503))
        elif call["event"] == "write" and "resend" not in call:
            holds = holds and call.get("epoch") == call["version"][0]
        self.expect("interface", holds, "a status or header is not the documented one", call)

    def trace(self, call):
        number = call.get("write") or self.check.by_digest.get(call["digest"])
        tries = self.check.tries.get(number, [])
        if call["event"] == "read":
            sent = [attempt for attempt in tries if attempt["key"] == self.key and attempt["t0"] < call["t1"]]
            self.expect("no_wrong_data", sent and call.get("parts_agree", True), "nobody wrote this here", call)
            if not sent:
                return
            self.expect("refused_is_never_seen", not all(map(refused, sent)), "a refused write was read", call, *sent)
            earliest = min(self.check.epoch_seen.before(attempt["t0"]) for attempt in sent)
            self.expect("one_writer", call["version"][0] >= earliest, "kept in an epoch that had ended", call, *sent)
        version = call["version"]
        self.expect(
            "no_wrong_data", self.write_at.setdefault(version, number) == number, "one version, two writes", call
        )
        self.known_since[version] = min(call["t1"], self.known_since.get(version, math.inf))
        self.versions_of[number].add(version)

    def origin(self, number):
        """The version that a write first had. If only its replay was seen, the highest that it can have had."""
        first = min(self.versions_of[number])
        sites = {attempt["site"] for attempt in self.check.tries[number] if not refused(attempt)}
        site_of = self.check.site_of
        if not sites or site_of.get(first[0], min(sites)) in sites:
            return first
        return (max((epoch for epoch in site_of if epoch < first[0] and site_of[epoch] in sites), default=0), math.inf)

    def is_delete(self, version):
        return self.check.tries[self.write_at[version]][0]["method"] == "DELETE"

    def is_reported(self, version, by_epoch=math.inf):
        if any(at >= version for at in self.check.damaged[self.key]):
            return True
        return any(at >= version and version[0] < epoch <= by_epoch for at, epoch, _ in self.check.lines[self.key])

    def ended_as(self, version, *states):
        return any(at >= version and state in states for at, state in self.check.states[self.key])

    def may_be_deleted(self, above, by):
        """Whether a delete that was sent by then can lie above that version."""
        sent = self.check.tries[self.write_at[above]][0]["t0"]
        replayed = above != self.origin(self.write_at[above])
        return any(
            call["t0"] < by
            and (call["version"] > above if acknowledged(call) else replayed or call["t1"] + extras.LATE_S > sent)
            for call in self.deletes
        )

    def deletes_last(self):
        deleted = Highest([(call["t1"], call["version"]) for call in self.deletes if acknowledged(call)], NOTHING)
        for read in self.reads:
            floor = deleted.before(read["t0"])
            if floor != NOTHING and read["status"] in (200, 404):
                number = self.write_at.get(read["version"])
                holds = number is None or self.origin(number) > floor
                self.expect("deletes_last", holds, f"older than the delete at {floor}", read)

    def fresh(self, call):
        """A read, or a delete that found nothing, may show less than was known only where the manual says so."""
        check, at_writer = self.check, self.check.is_at_writer(call)
        settled = self.settled.before(call["t0"])
        is_final = any(call is read for read in check.settled[self.key])
        if not at_writer and not is_final:
            if call["status"] == 404 and settled != NOTHING and call["event"] == "read":
                holds = self.may_be_deleted(settled, call["t1"]) or self.ended_as(settled, "given_up")
                self.expect("no_wrong_data", holds, f"not found, though both sites had {settled}", call)
            return
        known, now = self.known.before(call["t0"]), check.epoch_seen.before(call["t1"])
        if known == NOTHING:
            return

        def shows(version):
            if call["status"] == 200:
                return call["version"] >= version
            return self.is_delete(version) or self.may_be_deleted(version, call["t1"])

        moves = [op for op in check.failovers.values() if known[0] < op["epoch"] <= now]
        moved = any(site != call["site"] for epoch, site in check.site_of.items() if known[0] <= epoch <= now)
        promise = "report_omits_nothing" if moves else "switch_loses_nothing" if moved else "writer_reads_its_writes"
        if known == extras.OLD:
            promise = "buckets_adopt"
        elif check.taken_back(check.tries[self.write_at[known]]):
            promise = "old_disk_hides_nothing"
        if shows(known):
            self.expect(promise, True, "")
            return
        self.expect(promise, self.is_reported(known, now), f"shows less than {known}, which no report lists", call)
        if settled != NOTHING and not self.ended_as(settled, "given_up"):
            self.expect(promise, shows(settled), f"shows less than {settled}, which both sites had", call)
        if any(read["t1"] <= call["t1"] and read["t0"] > self.known_since[known] for read in check.settled[self.key]):
            holds = self.ended_as(known, "given_up", "conflict") or not self.is_reported(known, now)
            self.expect("repair", holds, f"{known} was neither restored, kept as a conflict nor given up", call)

    def dangling(self):
        """A key that the new writer cannot serve is in the report, unless it was written after that site took over."""
        for read in self.check.missing[self.key]:
            reports = [report for report in self.check.of["report"] if report["t1"] <= read["sweep"]]
            epoch = max((report["operation"]["epoch"] for report in reports), default=0)
            last = max((call["version"] for call in self.acks if call["t0"] < read["t1"]), default=None)
            if last and any(last[0] <= e < epoch and site != read["site"] for e, site in self.check.site_of.items()):
                healthy = max((c["t1"] for c in self.check.of["checkpoint"] if c["t1"] < read["t0"]), default=0)
                since = self.check.epoch_seen.before(healthy)
                listed = any(at >= last and by > since for at, by, _ in self.check.lines[self.key])
                self.expect("report_omits_nothing", listed, "unavailable, and in no report", read)

    def in_order(self):
        versions = sorted(self.write_at)
        for call in self.acks:
            if "resend" in call:
                continue
            version, known = call["version"], self.known.before(call["t0"])
            self.expect("writer_reads_its_writes", version > known, f"a later write is below {known}", call)
            earlier = reversed(versions[: bisect.bisect_left(versions, version)])
            last = next((v for v in earlier if not self.is_reported(v, version[0])), None)
            if "if_match" in call:
                expected = call["if_match"]
                holds = (last or NOTHING) <= expected < version and not (last == expected and self.is_delete(last))
                self.expect("conditions_hold", holds, f"the key was at {last}", call)
            elif "if_absent" in call and last:
                holds = self.is_delete(last) or self.may_be_deleted(last, call["t1"]) or self.ended_as(last, "given_up")
                self.expect("conditions_hold", holds, f"the key existed at {last}", call)

    def repairs(self):
        """A write takes a second version only if its first was lost, and then it passes over no write that lasted."""
        for number, versions in self.versions_of.items():
            origin = self.origin(number)
            if any("resend" in attempt for attempt in self.check.tries[number]):
                self.expect("at_most_once", True, "")
            for earlier, later in itertools.pairwise(sorted(versions | {origin})):
                lost = self.is_reported((earlier[0], 0) if earlier[1] == math.inf else earlier, later[0])
                self.expect("at_most_once", lost, f"at {earlier} and again at {later}", *self.check.tries[number])
                passed = [v for v in self.write_at if earlier < v < later and not self.is_reported(v, later[0])]
                self.expect("repair", not passed, f"replayed at {later} over {passed}", *self.check.tries[number])
                if any(read["version"] == later for read in self.check.settled[self.key]):
                    newer = [v for v, n in self.write_at.items() if v < later and self.origin(n) > origin]
                    dropped = [v for v in newer if not self.ended_as(v, "given_up", "conflict")]
                    self.expect("repair", not dropped, f"{later} ends above the newer {dropped}", self.key)

    def conflicts(self):
        """The rival of a stranded write is another write, which can lie above it."""
        states = self.check.states[self.key]
        for version in {version for version, state in states if state == "conflict"}:
            # The stranded write is the copy of an old file only if that file's bytes were read under its version.
            is_old = any(read.get("stored_as") == version for read in self.reads)
            own = self.write_at.get(extras.OLD if is_old else version)
            placed = any(v > version and number != own for v, number in self.write_at.items())
            unplaced = {call["write"] for call in self.writes if not refused(call)} - self.versions_of.keys()
            holds = placed or len(unplaced) > (own is None) or any(v > version for v, _ in states)
            self.expect("conflicts_have_rivals", holds, f"nothing was written above {version}", *self.writes[-3:])


def summary(check):
    writes, commands = check.of["write"], check.of["command"]
    moves = [c for c in commands if c["words"][0] in ("switch", "failover", "rejoin", "reconcile")]
    moves = [command for command in moves if not command.get("changes_nothing")]
    return collections.Counter(
        {
            "reads": len(check.of["read"]),
            "writes": len(writes),
            "acknowledged": sum(map(acknowledged, writes)),
            "deletes acknowledged": sum(acknowledged(call) and call["method"] == "DELETE" for call in writes),
            "refused": sum(map(refused, writes)),
            "transactions": len(check.of["transaction"]),
            "transactions acknowledged": sum(t["outcome"] == "acknowledged" for t in check.of["transaction"]),
            "transactions reported": sum(map(bool, check.ledger.excuses.values())),
            "reads not modified": sum("not_modified" in read for read in check.of["read"]),
            "looks": len(check.of["look"]),
            "epochs": len(check.site_of),
            "failover reports": len(check.failovers),
            "report lines": check.report_lines,
            "damage lines": sum(map(len, check.damaged.values())),
            "checkpoints": len(check.of["checkpoint"]),
            "episodes": len(check.of["episode"]),
        }
    ) + collections.Counter(
        [f"lab {fault['words'][0]}" for fault in check.of["fault"] if not fault.get("code")]
        + [f"{c['words'][0]} {'killed' if c['killed'] else c['answer'].get('outcome')}" for c in moves]
    )


def main(paths):
    totals, tested, broken = collections.Counter(), collections.Counter(), collections.Counter()
    for path in paths:
        check = Check(load(path))
        totals += summary(check)
        tested += check.tested
        slowest = max((operation["seconds"] for operation in check.failovers.values()), default=0)
        print(f"{path}: longest pause {check.longest_pause:.1f} s, slowest report {slowest:.1f} s")
        for promise, offences in check.offences.items():
            broken[promise] += len(offences)
            for what, *evidence in offences[:3]:
                print(f"  {promise}: {what}", *(f"\n      {json.dumps(item)[:700]}" for item in evidence))
    print(json.dumps(dict(sorted(totals.items()))))
    for promise in PROMISES:
        verdict = f"BROKEN {broken[promise]} times" if broken[promise] else "held" if tested[promise] else "not tested"
        print(f"{promise:26} {tested[promise]:9} tests  {verdict}")
    return 1 if broken.total() else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
