"""Tries changes to the cost of a write, each on a copy of the source and a new small lab. No checker runs.

    python attempts.py RATE NAME[+NAME]...        The names are the keys of CHANGES. A rate of 0 measures an idle lab.

It prints each role's processor time for a write of the standard load, in ms, or at rest its cores. `jit` is the part
of `content` that went to Java's compiler, which is too low if one of its threads ended meanwhile. `stolen` is the cores
that the machine's host took. The variable WARM_S sets the seconds before it measures.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).parents[2]
WARM_S, SETTLE_S, SECONDS = int(os.environ.get("WARM_S", 14)), int(os.environ.get("WARM_S", 20)), 10
CASSANDRA, GARAGE = "siteswitch_lab/servers/cassandra.py", "siteswitch_lab/servers/garage.py"
BATCH = '"commitlog_sync": "batch",'
TRIE = {"configurations": {"default": {"class_name": "TrieMemtable", "parameters": {"shards": "1"}}}}
CHANGES = {
    "none": [],
    "partitions": "partitions-by-version.patch",
    "group": [(CASSANDRA, BATCH, '"commitlog_sync": "group", "commitlog_sync_group_window": "2ms",')],
    "c1": [(CASSANDRA, "1 if cores() <= 2 and not is_sized else 4", "1")],
    "trie": [(CASSANDRA, BATCH, f'{BATCH} "memtable": {TRIE},')],
    "two-loops": [(CASSANDRA, "min(8, cores())", "2")],
    "clock": [(CASSANDRA, 'precision_ms": "25"', 'precision_ms": "2"')],
    "raw-blocks": [(GARAGE, '"data_fsync": fsync,', '"data_fsync": fsync, "compression_level": "none",')],
    "two-threads": [(GARAGE, '"TOKIO_WORKER_THREADS": "16"', '"TOKIO_WORKER_THREADS": "2"')],
    "waves": [("siteswitch/guard/write/waves.py", "WAVE_S = 0.01", "WAVE_S = 0.02")],
    "outcomes": [("siteswitch/guard/write/admission.py", "_APART_S = 0.003", "_APART_S = 0.025")],
    "renewals": [("siteswitch/protocol/paces.py", "125, 0.04)", "125, 0.08)")],
    "journal": [("siteswitch_lab/plan.py", "default_factory=_way", 'default="journal"')],
    "render": [
        (
            "siteswitch/guard/read/loading.py",
            "payload = await self.body(object_, body)",
            "payload = self.render(head, data) or await self.body(object_, body)",
        )
    ],
    "awake": [("siteswitch/protocol/rest.py", "if state.is_recovering or", "if True or")],
    "apart": [("siteswitch/guard/lease.py", "min(wait_s, _RENEW_S)", "_RENEW_S")],
}


def used(lab):
    from siteswitch_lab.bench.usage import cpu_seconds

    total = Counter(stolen=int(Path("/proc/stat").read_text().split()[8]) / 100)
    for node in lab.nodes():
        total[node.role] += cpu_seconds(pid := lab.pid(node.name))
        for thread in Path(f"/proc/{pid}/task").iterdir() if node.role == "content" else ():
            if thread.exists() and "Compiler" in (stat := (thread / "stat").read_text()):
                total["jit"] += sum(map(int, stat.rpartition(")")[2].split()[11:13])) / 100
    return total


def cores(lab):
    before, began = used(lab), time.monotonic()
    time.sleep(SECONDS - (time.monotonic() - began))
    spent = used(lab) - before
    spent["all"] = spent.total() - spent["jit"] - spent["stolen"]
    return {role: seconds / (time.monotonic() - began) for role, seconds in spent.items()}


def measure(rate, folder):
    import msgspec

    from siteswitch_lab.judge import clients
    from siteswitch_lab.judge.client import Target
    from siteswitch_lab.judge.record import Call
    from siteswitch_lab.judge.workload import named_load
    from siteswitch_lab.lab import Lab

    with Lab.up(folder / "lab", pages=10_000 * bool(rate), media=1_000 * bool(rate)) as lab:
        if not rate:
            time.sleep(SETTLE_S)
            return {role: round(share, 3) for role, share in cores(lab).items()}
        target = Target({site: about["urls"] for site, about in lab.info()["sites"].items()}, time.monotonic(), 0)
        workload = named_load("standard", 10_000, 1_000, rate, stray_share=0, seed=int(time.time()))
        with clients.generate(target, workload, "east", folder / "calls"):
            time.sleep(WARM_S)
            start, spent, end = target.now(), cores(lab), target.now()
    lines = (line for path in folder.glob("calls*") for line in path.read_bytes().splitlines() if line[:1] == b"[")
    calls = (msgspec.json.decode(line, type=Call) for line in lines)
    writes = [call for call in calls if call.method != "GET" and start <= call.start < end]
    took = sorted(c.end - c.start for c in writes if c.acknowledged and c.method == "PUT" and c.kind == "page")
    result = {role: round(share * (1 if role == "stolen" else 1000 / rate), 2) for role, share in spent.items()}
    result["page_ms"] = [round(1000 * took[int(share * len(took))]) for share in (0.5, 0.99)]
    return result | {"unserved": sum(not call.acknowledged and call.status != 404 for call in writes)}


def attempt(rate, names):
    with tempfile.TemporaryDirectory(prefix="siteswitch-") as at:
        Path(at).chmod(0o755)
        source = shutil.copytree(ROOT / "src", Path(at) / "src")
        for change in (CHANGES[name] for name in names.split("+")):
            if isinstance(change, str):
                subprocess.run(["git", "apply", ROOT / "journal/variants" / change], cwd=at, check=True)
                continue
            for path, old, new in change:
                text = (source / path).read_text()
                assert old in text, old
                (source / path).write_text(text.replace(old, new))
        print(rate, names, end=" ", flush=True)
        subprocess.run([sys.executable, __file__, "--in", rate, at], env=os.environ | {"PYTHONPATH": str(source)})


if __name__ == "__main__":
    if sys.argv[1] == "--in":
        print(json.dumps(measure(float(sys.argv[2]), Path(sys.argv[3])), separators=(",", ":")).replace('"', ""))
    else:
        for names in sys.argv[2:]:
            attempt(sys.argv[1], names)
