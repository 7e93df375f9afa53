"""The rules for Django's files and cache, adopted buckets, schema changes, `status`, `lagging` and `abort`."""

import collections
import itertools

from clients import SITES, other
from ledger import version_of

LATE_S = 60  # How long after its client gave up an unanswered delete may still get its version. No fault lasts as long.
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
            event["stored_as"], event["version"] = event.get("stored_as", event["version"]), OLD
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
    """A name holds one file at a time, and may be used again after its delete. Each save is judged by itself."""
    by_name = collections.defaultdict(list)
    for call in check.of["file"]:
        if call["method"] == "GET" or call["status"] not in ("unsent", 307, 503):
            by_name[call.get("saved_as") or call["name"]].append(call)
    for name, calls in by_name.items():
        given_up = any(state == "given_up" for _, state in check.states[f"media/{name}"])
        saves = sorted((call for call in calls if call.get("saved_as")), key=lambda call: call["t1"])
        unanswered = [call for call in calls if call["method"] == "POST" and not call.get("saved_as")]
        deletes = [call for call in calls if call["method"] == "DELETE"]
        for earlier, save in itertools.pairwise(saves):
            holds = given_up or may_be_deleted(earlier, deletes, save["t1"])
            check.expect("django_files", holds, "saved under a name that was taken", save, earlier)
        for read in (call for call in calls if call["method"] == "GET"):
            if read["status"] == 200:
                # A save that got no answer may have taken the name, but only once it was free.
                free = [call for call in unanswered if given_up or any(d["t0"] < read["t1"] for d in deletes)]
                sources = [call for call in saves + free if call["text"] == read["text"] and call["t0"] < read["t1"]]
                check.expect("django_files", sources, "not what was saved", read, *saves)
                for save in (save for save in sources if save.get("saved_as")):
                    after = [d for d in deletes if d["status"] == 200 and save["t1"] < d["t0"] and d["t1"] < read["t0"]]
                    check.expect("deletes_last", not after, "Django opens a deleted file", read, *after)
            elif read["status"] == 404:
                for save in [save for save in saves if save["t1"] < read["t0"] or save.get("old")][-1:]:
                    if save.get("old") or check.is_at_writer(read):
                        holds = given_up or may_be_deleted(save, deletes, read["t1"])
                        check.expect("django_files", holds, "not found, and neither deleted nor given up", read, save)


def may_be_deleted(save, deletes, by):
    """By a delete that was sent by then, and that had not ended before the save began."""
    return any(d["t0"] < by and d["t1"] + (0 if d["status"] == 200 else LATE_S) > save["t0"] for d in deletes)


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
            version = version_of(event["conflict"])
            writers = [t for t in check.ledger.touching[row] if t["version"] is None or t["version"] <= version]
            written = max(
                (t["t0"] for t in writers if t["version"]), default=min((t["t0"] for t in writers), default=0)
            )
            gone = not event["stranded"] and all(disk_lost(check, site, written, event["t1"], "rows") for site in SITES)
            holds = after == before and (
                check.ledger.deleters(row, event["t1"]) or "constraint" in event["reason"] or gone
            )
        else:
            wrote = any(t["number"] == event["stranded"][0] for t in check.ledger.touching[row])
            holds = event["outcome"] == "done" and wrote and after == event["stranded"]
        check.expect("conflicts_settle", holds, "the row is not as the operator chose", event)
        check.expect("conflicts_settle", event["lasting"] == after, "the other site has another row", event)


def disk_lost(check, site, since, until, role=""):
    faults = [f for f in check.of["fault"] if f["words"][0] in ("wipe", "restore", "remove") and f["t0"] < until]
    struck = [name for fault in faults if fault["t1"] > since for name in fault["words"][1:]]
    return any(name == site or name.startswith(f"{site}-{role}") for name in struck)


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
    """What the new writer served before the failover is not dangling there, nor stale if it served it last."""
    for report in check.of["report"]:
        operation = report["operation"]
        for line in report["lines"]:
            key, site = check.keys.get(f"{line['kind']}/{line['key']}"), operation["writer"]
            if key and line["finding"] in ("stale", "dangling"):
                reads = [r for r in key.reads if r["site"] == site and r["status"] in (200, 404)]
                reads = [r for r in reads if check.epoch_seen.before(r["t1"]) < operation["epoch"]]
                # A later read of an older version shows a stale copy. It does not take the body away.
                reads = reads[-1:] if line["finding"] == "stale" else reads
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
