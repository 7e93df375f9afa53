"""Prints the main figures of a benchmark on one line: siteswitch bench NAME --json | python digest.py"""

import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

from siteswitch_lab.bench.base import is_error, load_writes
from siteswitch_lab.judge import record

WANTED = {
    "bench-pause": "writes writes_unserved pause_seconds worst_gap_seconds slowest_write_seconds held_seconds "
    "command_seconds waited_for_earlier_orders_seconds aborted steady_latency_ms write_failures "
    "link_bytes_over_written generator_p99_lateness_ms",
    "bench-emergency": "open_writes_seconds report_seconds export_seconds findings repair_seconds",
}


def brief(value):
    if isinstance(value, dict):
        return "{" + ",".join(f"{name[:60]}:{brief(one)}" for name, one in value.items()) + "}"
    if isinstance(value, list):
        return "/".join(map(brief, value))
    return f"{value:.3g}" if isinstance(value, float) and value < 100 else str(value)


def course(folder):
    """When the orders came, and by spans of 4 s the writes that failed or took over 3 s, with their median KB."""
    recorded, slow = record.load(Path(folder)), defaultdict(list)
    for call in (writes := load_writes(recorded)):
        if is_error(call) or call.end - call.start > 3:
            slow[int(call.start) // 4 * 4].append(call.size)
    puts = [call for call in writes if call.method == "PUT" and call.acknowledged]
    small, large = ([call for call in puts if (call.size > 256 << 10) == above] for above in (False, True))
    return {
        "orders_at": [round(step.start) for step in recorded.commands("switch")],
        "slow": {str(at): [len(sizes), int(median(sizes) / 1000)] for at, sizes in sorted(slow.items())},
        "small_bare_of": [sum(call.bare for call in small), len(small)],
        "large_bare_slow_of": [sum(c.bare for c in large), sum(c.end - c.start > 1.5 for c in large), len(large)],
    }


result = json.load(sys.stdin)
if (name := result.get("name")) == "bench-reads":
    parts = {part: one for part, one in result.items() if isinstance(one, dict) and "site_cpu_us" in one}
    shown = {part: [one["per_web_core_second"], one["site_cpu_us"]] for part, one in parts.items()}
elif name == "bench-steady":
    usual = result[result["options"]["load"]]
    shown = {"page": usual["latency_ms"]["page"], "cpu_ms": usual["cpu_ms_per_write"], "errors": usual["errors"]}
elif name in WANTED:
    shown = {figure: result.get(figure) for figure in WANTED[name].split()}
    shown["cores"] = sum(used["all"] for used in result["cores_under_load"].values())
    shown |= course(result["record"]) if name == "bench-pause" else {}
else:
    usual = "format name verdict promises requests switches failovers write_gaps record page options peak_mib"
    shown = {figure: one for figure, one in result.items() if figure not in usual.split() and "link_" not in figure}
print(name, result["verdict"], *(f"{figure.removesuffix('_seconds')}={brief(one)}" for figure, one in shown.items()))
