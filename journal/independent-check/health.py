"""The rules for `stores_verified`, readiness, the health endpoints, and shards that fail one at a time."""

import re

from clients import other
from ledger import version_of

LEASE_S = 3


def stores_verified(check):
    """Once it is true, each current file that the new site lacks has a line, and the report has all its lines."""
    for event in check.of["verified"]:
        listed = {(f"{line['kind']}/{line['key']}", version_of(line)) for line in event["lines"] + event["damage"]}
        for path in event["away"] if event["operation"]["stores_verified"] else ():
            name, epoch, sequence = re.fullmatch(r"v1/(.*)\.(\d+)-(\d+)", path).groups()
            name = re.sub(rb"=([0-9A-F]{2})", lambda code: bytes.fromhex(code[1].decode()), name.encode()).decode()
            key, version = check.keys.get(name), (int(epoch), int(sequence))
            if key and len({call["write"] for call in key.writes if call["t0"] < event["t1"]}) == 1:
                holds = any(listed_key == name and at >= version for listed_key, at in listed)
                holds = holds or version not in key.write_at or len(key.write_at) > 1  # It may be a replay's old body.
                check.expect("stores_verified", holds, f"{path} is away, and in no report", event["operation"])
    closed = {}
    for report in check.of["report"]:
        operation, keys = report["operation"], {(line["kind"], line["key"]) for line in report["lines"]}
        if operation.get("stores_verified") and operation["complete"]:
            added = keys - closed.setdefault(operation["operation"], keys)
            check.expect("stores_verified", not added, f"{sorted(added)[:3]} came after it was verified", operation)


def readiness(check):
    for command in check.of["command"]:
        for site in command["answer"].get("sites", {}).values() if command["words"][0] == "status" else ():
            if "ready" in site:
                check.expect(
                    "readiness", bool(site["ready"]) != bool(site["problems"]), "no reason, or no verdict", site
                )
    for event in check.of["crippled"]:
        holds = event["status"] and not event["status"]["ready"] and event["check"] != "done"
        check.expect("readiness", holds, "`status` or `check` is content with a site that cannot serve", event)
        check.expect("readiness", event.get("switch", "refused") == "refused", "a switch to it was not refused", event)
        if event["role"] in ("rows", "blobs", "content"):
            check.expect("readiness", 200 not in event["cells"][event["cell"]], "`/readable` is content", event)
    for event in check.of["mended"]:
        holds = event["sites"] and all(site["ready"] for site in event["sites"].values())
        check.expect("readiness", holds, "not ready, 2 minutes after all was mended", event)
    for event in check.of["writable"]:
        if check.is_at_writer({"site": other(event["site"]), "t0": event["t0"] - LEASE_S, "t1": event["t1"]}):
            check.expect("readiness", 200 not in event["answers"], "the other site writes, yet `/writable`", event)


def shards_go_on(check):
    for event in check.of["crippled"]:
        if event["role"] == "rows" and len(event["cells"]) > 1:
            others = [answers for cell, answers in enumerate(event["cells"]) if cell != event["cell"]]
            check.expect("shards_go_on", all(set(a) == {200} for a in others), "a sound cell is not readable", event)
            calls = [c for c in check.first_acks if event["t0"] < c["t0"] and c["t1"] < event["t1"]]
            for method in ("PUT", "DELETE"):
                holds = any(call["method"] == method for call in calls)
                check.expect("shards_go_on", holds, f"no {method} was acknowledged in any shard", event)


RULES = (stores_verified, readiness, shards_go_on)
