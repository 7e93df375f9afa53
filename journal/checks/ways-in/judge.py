"""Holds a record of record.py to the promises: `judge.py FOLDER`. With --plant it also judges spoiled copies."""

import copy
import json
import math
import random
import sys
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

WRITES = ("transfer", "create", "remove", "put", "delete")


def judge(lines):
    alarms, judged, of = defaultdict(list), Counter(), defaultdict(list)
    for line in lines:
        of[line["op"]].append(line)

    def hold(promise, right, *evidence):
        judged[promise] += 1
        if not right:
            alarms[promise].append(evidence)

    acknowledged = sorted(
        (line for op in WRITES for line in of[op] if line["outcome"] == "ok"), key=lambda line: line["ended"]
    )
    # A site is surely the writer from the end of the move to it until the next move, or the next fault of a whole site.
    moves = [order for order in of["order"] if order["words"][0] in ("switch", "failover", "armed")]
    reigns, writer, since = [], "east", 0
    for move in moves:
        reigns.append((writer, since, move["began"]))
        writer, since = move["answer"].get("writer") or writer, move["ended"]
        if move["words"][0] != "switch":
            is_true = move["answer"].get("complete") is ("--confirm-down" not in move["words"])
            hold("B3 a report is complete if two places answer", is_true, move)
            hold("B3 a failover ends within 5 minutes", move["ended"] - move["began"] < 300, move)
    reigns.append((writer, since, math.inf))

    def writer_during(line):
        return next((site for site, since, until in reigns if since < line["began"] and line["ended"] < until), None)

    for line in acknowledged:
        hold("B1 only the writer acknowledges", writer_during(line) in (None, line["site"]), line)
    pauses = []
    for move in moves:
        if move["words"][0] == "switch":
            ends = [line["ended"] for line in acknowledged if move["began"] - 1 < line["ended"] < move["ended"] + 3]
            pauses.append(round(max((b - a for a, b in pairwise(ends)), default=math.inf), 2))
            hold("B2 a switch pauses for under 60 s", pauses[-1] < 60, move)

    # Rows
    made = {line["id"]: line for line in of["transfer"] + of["create"]}
    removals = defaultdict(list)
    for line in of["remove"]:
        if line["outcome"] != "refused":
            removals[line["id"]].append(line)
    finals = [line["rows"][0] for line in of["final"] if line["rows"]]
    hold(
        "M15 both sites end with the same rows",
        len(finals) == 2 and finals[0] == finals[1],
        [line["code"] for line in of["final"]],
    )
    shown, gone = {}, {}
    for look in of["look"]:
        if look["outcome"] != "ok":
            continue
        total, ledger, items, parts, scratch = look["rows"][0]
        hold("A5 no read shows part of a transaction", total == 0 and sorted(parts) == sorted(items * 2), look)
        for id in set(look["asked"]) & made.keys():
            write, seen = made[id], id in ledger + items + scratch
            if seen:
                shown.setdefault(id, look)
                hold("W2 a refused transaction is never seen", write["outcome"] != "refused", write, look["began"])
            if any(line["outcome"] == "ok" and line["ended"] < look["began"] for line in removals[id]):
                hold(
                    "B4 a deleted row is not read", not seen, id, removals[id], look["site"], look["way"], look["began"]
                )
            elif write["outcome"] == "ok" and write["ended"] < look["began"] and writer_during(look) == look["site"]:
                if not any(line["began"] < look["ended"] for line in removals[id]):
                    hold("R2 the writer shows acknowledged rows", seen, write, look["site"], look["way"], look["began"])
                elif not seen:
                    gone[id] = look
    for accounts, ledger, items, parts, scratch, _ in finals:
        sums, present = Counter(), {entry["id"] for entry in ledger} | {*items, *scratch}
        for entry in ledger:
            sums[entry["a"]] -= entry["amount"]
            sums[entry["b"]] += entry["amount"]
        hold(
            "A4 every transaction is whole",
            all(sums[row["id"]] == row["balance"] for row in accounts) and sorted(parts) == sorted(items * 2),
        )
        for id, write in made.items():
            if write["outcome"] == "refused":
                hold("W2 a refused transaction is never seen", id not in present, write, "final")
            elif any(line["outcome"] == "ok" for line in removals[id]) or id in gone:
                hold("B4 a deleted row is not read", id not in present, id, removals[id], "final")
            elif not removals[id] and (write["outcome"] == "ok" or id in shown):
                hold("A4 what was acknowledged or shown lasts", id in present, write)
    numbers = Counter(line["rows"][0][0] for line in of["transfer"] if line["outcome"] == "ok")
    for number, count in numbers.items():
        hold("A6 no number is given twice", count == 1, number)

    # Files. A write that got no answer may take effect at any later time.
    writes, by_id, last = defaultdict(list), {}, defaultdict(dict)
    for line in of["put"] + of["delete"]:
        by_id[line["id"]] = line
        if line["outcome"] != "refused":
            writes[line["key"]].append(line | {"until": line["ended"] if line["outcome"] == "ok" else math.inf})
    winners = defaultdict(set)
    served = {get["found"] for get in of["get"]}
    for put in of["put"]:
        if put["over"] and (put["outcome"] == "ok" or put["id"] in served):
            winners[put["key"], put["over"]].add(put["id"])
    for version, ids in winners.items():
        hold("W5 one conditional put wins over a version", len(ids) == 1, version, [by_id[id] for id in ids])
    listed = {line["key"] for report in of["report"] for line in report["lines"]}
    for get in of["get"]:
        history, final = writes[get["key"]], get["sweep"] == "final"
        done = [line for line in history if line["until"] < get["began"]]
        if final:
            hold("M15 every file is served in the end", get["code"] in (200, 404), get)
            last[get["key"]][get["site"]] = get["found"]
        if (
            get["sweep"] == "failover"
            and get["code"] == 503
            and done
            and all(line["until"] < get["began"] for line in history)
        ):
            hold("B3 an unavailable file is in the report", get["key"] in listed, get, history[-1])
        current = final or writer_during(get) == get["site"]
        if get["code"] == 200:
            write = by_id.get(get["found"])
            hold(
                "R1 a file is one whole write to its key",
                bool(write) and write["key"] == get["key"] and write["began"] < get["ended"],
                get,
            )
            if write:
                hold("W2 a refused file is never seen", write["outcome"] != "refused", write, get)
                later = [line for line in done if write["outcome"] == "ok" and line["began"] > write["ended"]]
                hold(
                    "B4 a deleted file is not read",
                    not any(line["op"] == "delete" for line in later),
                    write,
                    later[:2],
                    get,
                )
                if current:
                    hold("R2 the writer shows the newest file", not later, write, later[:2], get)
        elif get["code"] in (404, 410):
            deletes = [line for line in history if line["op"] == "delete" and line["began"] < get["ended"]]
            if get["code"] == 410:
                hold("B5 a row's file is never said not to exist", bool(deletes), get, history)
            elif current:
                standing = [
                    put
                    for put in done
                    if put["op"] == "put" and not any(line["until"] > put["began"] for line in deletes)
                ]
                hold("B5 an acknowledged file is never 404 at the writer", not standing, standing[-1:], get)
    for key, found in last.items():
        hold("M15 both sites end with the same files", len(set(found.values())) == 1, key, found)
    return alarms, judged, pauses, len(listed)


def spoiled(lines):
    """Yields copies of the record, each with one planted error."""

    def change(wanted, **fields):
        number = random.choice([n for n, line in enumerate(lines) if wanted(line)])
        return [*lines[:number], copy.deepcopy(lines[number]) | fields, *lines[number + 1 :]]

    deleted = {
        line["key"]
        for line in lines
        if line["op"] == "delete" and line["outcome"] == "ok" and not line["key"].startswith("hot")
    }
    kept = {
        line["id"]: line["key"]
        for line in lines
        if line["op"] == "put" and line["outcome"] == "ok" and not line["key"].startswith(("hot", "swapped"))
    }
    undeleted = set(kept.values()) - {line["key"] for line in lines if line["op"] == "delete"}
    for _ in range(3):
        yield change(lambda line: line["op"] == "transfer" and line["outcome"] == "ok", outcome="refused")
        yield change(lambda line: line["op"] == "transfer" and line["outcome"] == "refused", outcome="ok", rows=[[-1]])
        yield change(lambda line: line["op"] == "remove" and line["outcome"] == "ok", outcome="refused")
        yield change(lambda line: line["op"] == "get" and line["code"] == 200, found="torn")
        yield change(
            lambda line: line["op"] == "get" and line["sweep"] == "final" and line["key"] in undeleted,
            code=404,
            found=None,
        )
        id, key = random.choice([pair for pair in kept.items() if pair[1] in deleted])
        yield change(
            lambda line, key=key: line["op"] == "get" and line["sweep"] == "final" and line["key"] == key,
            code=200,
            found=id,
        )


if __name__ == "__main__":
    lines = [json.loads(line) for line in (Path(sys.argv[1]) / "record.jsonl").open()]
    alarms, judged, pauses, listed = judge(lines)
    answers = Counter(
        (line["way"], "write" if line["op"] in WRITES else "read", line.get("outcome", ""), str(line["code"]))
        for line in lines
        if "way" in line
    )
    print(
        sum(answers.values()),
        "requests;",
        sum(n for key, n in answers.items() if key[1:3] == ("write", "ok")),
        "acknowledged writes;",
        listed,
        "keys listed; gaps",
        pauses,
    )
    print("; ".join(f"{' '.join(key)}: {count}" for key, count in sorted(answers.items())))
    for promise, count in sorted(judged.items()):
        print(f"{len(alarms[promise]):5} of {count:7}  {promise}")
        for evidence in alarms[promise][:3]:
            print("        ", json.dumps(evidence)[:900])
    found = sum(map(len, alarms.values()))
    if "--plant" in sys.argv:
        caught = [sum(map(len, judge(copied)[0].values())) > found for copied in spoiled(lines)]
        print(f"{sum(caught)} of {len(caught)} planted errors were caught")
    sys.exit(bool(found))
