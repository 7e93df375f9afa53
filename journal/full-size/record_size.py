"""Sizes the archive of a whole site's run before there is one: record_size.py FOLDER SECONDS.

The calls are made up. Their keys, sizes and lists are drawn by the real load, and their latencies are log-normal.
"""

import math
import sys
import time
from pathlib import Path

from siteswitch_lab.judge import bodies, record
from siteswitch_lab.judge.loaded import as_loaded
from siteswitch_lab.judge.record import Call, Step
from siteswitch_lab.judge.workload import Chooser, named_load
from siteswitch_lab.scale import archive

FILES, RATE, WORKERS, DOUBTFUL_PER_WRITE = 400_000_000, 2000, 6, 0.5
folder, seconds = Path(sys.argv[1]), float(sys.argv[2])
folder.mkdir()
choosers = [Chooser(named_load("rough", 40_000_000, FILES, RATE), n, WORKERS) for n in range(WORKERS)]
dice, newest, first_writes = choosers[0].random, {}, [bodies.fresh_write() for _ in choosers]
files = {name: [] for name in (*range(WORKERS), "readers", "sweeps")}


def timed(method, key, site, phase, start, median_s):
    sent = start + dice.expovariate(1000 if method != "GET" else 50_000)
    end = sent + dice.lognormvariate(math.log(median_s), 0.5)
    return Call(method, *key, site, phase, *(round(moment, 6) for moment in (start, sent, end)), status=200)


def read(key, site, phase, start):
    call, seen = timed("GET", key, site, phase, start, 0.01), newest.get(key) or as_loaded(key, FILES)
    if seen.method == "DELETE":
        call.status = 404
    else:
        call.write, call.version, call.media = seen.write, seen.version, seen.media
    return call


for number in range(int(seconds * RATE)):
    choose, calls, now = choosers[number % WORKERS], files[number % WORKERS], number / RATE
    method, key = choose.next_write()
    call = timed(method, key, "east", "load", now, 0.13)
    call.write, call.version, call.epoch = first_writes[number % WORKERS] + number // WORKERS, 10**12 + number, 1
    if method == "PUT":
        call.size, call.media = choose.size_of(call.kind), choose.listed_files() if call.kind == "page" else None
    if choose.chance(1 / 3):
        calls.append(read(key, "east", "load", now))
        call.expects = calls[-1].version
    newest[key] = call
    choose.note_written(key)
    sites = ("east", "west") if method == "DELETE" else ("east",) * choose.chance(0.1)
    calls += [call, *(read(key, site, "load", call.end) for site in sites)]
    if choose.chance(DOUBTFUL_PER_WRITE):
        files["readers"].append(seen := read(key, dice.choice(("east", "west")), "load", now + dice.random()))
        seen.sent, seen.media = seen.start, None

keys = sorted(newest, key=lambda key: (key[0], len(key[1]), key[1]))
for site, some in (("west", keys[::3]), ("east", keys), ("west", keys)):
    for share in (some[n::WORKERS] for n in range(WORKERS)):
        reads = (read(key, site, "closing", seconds + (n + dice.random()) / 3000) for n, key in enumerate(share))
        files["sweeps"] += sorted(reads, key=lambda call: call.end)
for name, calls in files.items():
    ordered = calls if name == "sweeps" else sorted(calls, key=lambda call: call.end)
    record.append(folder / f"calls-{name}.jsonl", ordered, Call)
record.append(folder / "steps.jsonl", [Step("plan", "made up", [], 0, 0, result={"listable_files": FILES})], Step)
count, plain, began = sum(map(len, files.values())), sum(f.stat().st_size for f in folder.iterdir()), time.monotonic()
archive.write(folder, folder / "record.zip")
size = (folder / "record.zip").stat().st_size
print(f"{count:,} calls on {len(keys):,} keys: {plain >> 20} MiB as JSON, and {size / 2**20:.1f} MiB archived")
print(f"That is {size / count:.1f} bytes a call, and took {time.monotonic() - began:.0f} s.")
