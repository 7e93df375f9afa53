"""The rules for Django's files and cache, adopted buckets, schema changes, `status`, `lagging` and `abort`."""

import math

from clients import SITES, other
from ledger import version_of

OLD = (0, 1)  # An old bucket's file lies below every write, whatever version its copy was given.


def plant(events):
    """The events, with each file of the old bucket as a write that both sites had from the start."""
    digests = {event["digest"] for event in events if event["event"] == "planted"}
    for event in events:
        if event["event"] == "planted":
            facts = {"key": event["file"], "method": "PUT", "status": 200, "site": "east", "answered_by": "east"}
            yield event | facts | {"event": "write", "t0": 0, "version": OLD, "resend": True, "old": True}
            continue
        if event["event"] == "read" and event["status"] == 200 and event["digest"] in digests:
            event["version"] = OLD
        yield event


def is_djangos(line):
    return line["key"].startswith("django/")


def buckets_adopt(check):
    for event in check.of["handed_back"]:
        for key, stored in event["files"].items():
            served = [read for read in check.settled[key] if read["t1"] < event["t1"]][-1:]
            holds = not served or served[0].get("digest") == stored
            check.expect("buckets_adopt", holds, f"the old bucket has {stored} after `--remove`", *served)


def django_files(check):
    """A file is saved once under its name, unless that name is asked for again after its delete."""
    saves, deletes = {}, {}
    for call in check.of["file"]:
        if call["method"] == "DELETE" and call["status"] not in ("unsent", 307, 503):
            deletes[call["name"]] = min(call, deletes.get(call["name"], call), key=lambda each: each["t0"])

    def may_be_gone(name, by):
        given_up = any(state == "given_up" for _, state in check.states[f"media/{name}"])
        return given_up or deletes.get(name, {"t0": math.inf})["t0"] < by

    for call in check.of["file"]:
        if name := call.get("saved_as"):
            first = saves.setdefault(name, call)
            holds = first is call or may_be_gone(name, call["t1"])
            check.expect("django_files", holds, "saved under a name that was taken", call, first)
    reused = {c["name"] for c in check.of["file"] if c["method"] == "POST" and may_be_gone(c["name"], c["t1"])}
    for call in check.of["file"]:
        name = call["name"]
        if call["method"] != "GET" or name in reused:
            continue
        if call["status"] == 200:
            check.expect("django_files", call["text"] == saves[name]["text"], "not what was saved", call, saves[name])
            if (delete := deletes.get(name)) and delete["status"] == 200 and delete["t1"] < call["t0"]:
                check.expect("deletes_last", False, "Django opens a deleted file", call, delete)
        elif call["status"] == 404 and (saves[name].get("old") or check.is_at_writer(call)):
            holds = may_be_gone(name, call["t1"])
            check.expect("django_files", holds, "not found, and neither deleted nor given up", call, saves[name])


def django_cache(check):
    moves = [c for c in check.of["command"] if c["words"][0] in ("switch", "failover") and not c.get("changes_nothing")]
    for look in check.of["look"]:
        if look.get("cached") and look["rows"] is not None:
            for move in moves:
                if look["made"] < move["t0"] and move["t1"] < look["t0"] and move["answer"].get("outcome") == "done":
                    moved = check.site_of.get(check.epoch_seen.before(move["t0"])) != move["answer"]["writer"]
                    lease = (
                        move["words"][0] == "failover"
                        and look["t0"] < move["t0"] + 3
                        and look["site"] != move["words"][2]
                    )
                    facts = look | {"rows": None}, move["words"], move["t1"]
                    check.expect("django_cache", not moved or lease, "cached before a move, served after it", *facts)
            check.expect("django_cache", True, "")


def columns_kept(check):
    """A column that was added keeps the value that the commit returned."""
    for look in check.of["balanced"]:
        for receipt, memo in look.get("memos", {}).items():
            if (transaction := check.ledger.transactions.get(receipt, {})).get("memo") and memo is not None:
                holds = memo == transaction["memo"] or transaction["outcome"] != "acknowledged"
                check.expect("columns_kept", holds, f"its column is now {memo}", transaction)
    for command in check.of["command"]:
        if command.get("unfit") and not command["killed"]:
            holds = command["answer"].get("outcome") in ("refused", "aborted")
            check.expect("columns_kept", holds, "switched to a site whose tables cannot take the rows", command)


def table_conflicts(check):
    for event in check.of["row_resolved"]:
        row, before, after = event["conflict"]["key"], event["before"], event["after"]
        if event["keep"] == "current":
            holds = event["outcome"] == "done" and after == before
        elif event["outcome"] == "refused":
            gone = not event["stranded"] and all(disk_lost(check, site, 0, event["t1"]) for site in SITES)
            holds = after == before and (
                check.ledger.deleters(row, event["t1"]) or "constraint" in event["reason"] or gone
            )
        else:
            wrote = any(t["number"] == event["stranded"][0] for t in check.ledger.touching[row])
            holds = event["outcome"] == "done" and wrote and after == event["stranded"]
        check.expect("conflicts_settle", holds, "the row is not as the operator chose", event)
        check.expect("conflicts_settle", event["lasting"] == after, "the other site has another row", event)


def disk_lost(check, site, since, until):
    faults = [f for f in check.of["fault"] if f["words"][0] in ("wipe", "restore", "remove") and f["t0"] < until]
    return any(f["t1"] > since and f["words"][1].startswith(site) for f in faults)


def gauges_tell_the_truth(check):
    """What the standby lacked after the answer, it lacked when asked. What it had before, it did not lack."""
    for event in check.of["status"] + check.of["lagging"]:
        site, answer = event["site"], event["answer"]
        first = min((check.calls[f"media/{name}"][0]["t0"] for name in event["files"]), default=0)
        if disk_lost(check, site, first, event["t1"]) or not check.is_at_writer(event | {"site": other(site)}):
            continue
        ours = {name for name in event["files"] if not check.states[f"media/{name}"]}  # No finding stands for them.
        lacking = {store: ours - set(held) for store, held in event["after"].items()}
        for store, names in lacking.items():
            if event["event"] == "status":
                counts = answer["sites"][site]["stores"].get(store, {}).get("behind_keys"), answer["at_risk_keys"]
                holds = all(count is None or count >= len(names) for count in counts)
                check.expect(
                    "gauges",
                    holds,
                    f"{store} lacks {len(names)}, and status says {counts}",
                    event["asked"],
                    event["t1"],
                    answer | {"operation": None},
                )
            else:
                listed = {write["key"] for write in answer["writes"] if store in write["stores"]}
                holds = names <= listed or not answer["complete"]
                check.expect("gauges", holds, f"lagging omits {names - listed} from {store}", event["t1"], answer)
                false = listed & set(event["before"][store])
                check.expect("gauges", not false, f"lagging lists {false}, which {store} had", event["t1"], answer)


def no_false_alarms(check):
    """A version that the new writer served at its last read before the failover is neither stale nor dangling there."""
    for report in check.of["report"]:
        operation = report["operation"]
        for line in report["lines"]:
            key, site = check.keys.get(f"{line['kind']}/{line['key']}"), operation["writer"]
            if key and line["finding"] in ("stale", "dangling"):
                reads = [r for r in key.reads if r["site"] == site and r["status"] in (200, 404)]
                reads = [r for r in reads if check.epoch_seen.before(r["t1"]) < operation["epoch"]][-1:]
                reads = [r for r in reads if r["version"] == version_of(line)]
                reads = [r for r in reads if check.is_at_writer(r | {"site": other(site)})]
                reads = [r for r in reads if not disk_lost(check, site, r["t0"] - 5, report["t1"])]
                rendered = "content" in line["stores"]  # A page may be served without its content.
                check.expect("no_false_alarms", not reads or rendered, "it had been served there", line, *reads[:1])


def aborts(check):
    for event in check.of["aborted"]:
        switch, abort = event["switch"], event["abort"]
        if event["draining"]:
            holds = abort.get("outcome") == "done" and switch.get("outcome") == "aborted" and event["waited"] < 10
            check.expect("abort", holds, "a draining switch was not ended", event)
        elif abort.get("outcome") == "done" and switch.get("outcome") == "done":
            holds = abort["writer"] == switch["writer"] or "No switch" in abort["reason"]
            check.expect("abort", holds, "it says that it ended a switch which went ahead", event)


RULES = (buckets_adopt, django_files, django_cache, columns_kept, table_conflicts)
RULES += (gauges_tell_the_truth, no_false_alarms, aborts)
