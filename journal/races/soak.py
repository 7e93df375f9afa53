"""Repeats on one lab what the tests assume to hold at once after each command, and counts each miss.

python soak.py FOLDER SECONDS
"""

import itertools
import json
import random
import sys
import time
import urllib.error
import urllib.request
from collections import Counter

from siteswitch_lab.lab import Lab
from siteswitch_lab.plan import HARNESS_ROLES, peer_of

tried, missed = Counter(), Counter()


def expect(what, held, seen):
    tried[what] += 1
    if not held:
        missed[what] += 1
        print(time.strftime("%T"), "MISS", what, str(seen)[:700], flush=True)
    return held


def ask(site, method, title, text=None):
    body = text and json.dumps({"text": text}).encode()
    url = f"{random.choice(lab.urls(site))}/pages/{title}"
    request = urllib.request.Request(url, body, {"Accept": "application/json"}, method=method)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
            return answer.status, json.load(answer)["text"] if method == "GET" else ""
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def must(after, *words):
    code, result = lab.run(*words)
    if not expect(f"{words[0]} after {after}", code == 0, result) and words[0] in ("switch", "failover", "rejoin"):
        while lab.run(*words)[0]:
            time.sleep(1)
    return result


def put(after, site, title, text):
    expect(f"put after {after}", (got := ask(site, "PUT", title, text))[0] in (200, 201), got)


def reads(after, site, title, text):
    expect(f"read after {after}", (got := ask(site, "GET", title)) == (200, text), got)


def look(after):
    status = must(after, "status")
    expect(f"status is right after {after}", (status["writer"], status["operation"]) == (writer, None), status)


with Lab.up(sys.argv[1], pages=100, media=100, web=2) as lab:
    writer, end = "east", time.monotonic() + float(sys.argv[2])
    for turn in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        how, title = ("cut", "restart", "alive", "pause")[turn % 4], f"Title-{turn}"
        if how == "restart":
            lab.restart(*(node.name for node in lab.nodes() if node.role in HARNESS_ROLES))
        old, writer = writer, peer_of(writer)
        must("restart" if how == "restart" else "audit", "switch", "--to", writer)
        reads("switch, at the old site", old, "Page-1", ask(writer, "GET", "Page-1")[1])
        put("switch", writer, title, "first")
        look("switch")
        lab.stall("rows")
        put("a stall", writer, title, "stranded")
        put("a stall", writer, f"{title}-alone", "stranded")
        old, writer = writer, peer_of(writer)
        for other in (writer, "witness") if how == "cut" else ():
            lab.cut(old, other)
        if how == "pause":
            lab.pause(old)
        counts = must(how, "failover", "--to", writer).get("counts")
        expect(f"report after {how}", must("failover", "report").get("counts") == counts == {"lost": 2}, counts)
        put("failover", writer, title, "stopgap")
        lab.heal(), lab.resume(old), lab.unstall("rows")
        must(how, "rejoin", "--site", old)
        for site, role in ((old, "standby"), (writer, "writer")):
            reads(f"rejoin, at the {role}", site, f"{title}-alone", "stranded")
        listed = must("rejoin", "conflicts", "list")["conflicts"]
        expect("conflict after rejoin", [each["key"] for each in listed] == [title], listed)
        must("rejoin", "conflicts", "resolve", "page", title, "--keep", "stranded")
        expect("no conflict after resolve", not (listed := must("resolve", "conflicts", "list")["conflicts"]), listed)
        reads("resolve", writer, title, "stranded")
        look("resolve")
        must("resolve", "check")
        expect("delete", (got := ask(writer, "DELETE", f"{title}-alone"))[0] == 204, got)
        expect("clean audit", (audit := must("delete", "audit")).get("counts") == {}, audit)
for what, count in tried.items():
    print(f"{missed[what]:3} of {count:3}  {what}")
