"""Prints the main figures of a benchmark on one line: siteswitch bench NAME --json | python digest.py"""

import json
import sys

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


result = json.load(sys.stdin)
if (name := result.get("name")) == "bench-reads":
    parts = {part: one for part, one in result.items() if isinstance(one, dict) and "site_cpu_us" in one}
    shown = {part: [one["per_web_core_second"], one["site_cpu_us"]] for part, one in parts.items()}
elif name == "bench-steady":
    usual = result[result["options"]["load"]]
    shown = {"page": usual["latency_ms"]["page"], "cpu_ms": usual["cpu_ms_per_write"], "errors": usual["errors"]}
elif name in WANTED:
    shown = {figure: result.get(figure) for figure in WANTED[name].split()}
    shown["cores"] = {role: used["all"] for role, used in result["cores_under_load"].items()}
else:
    usual = "format name verdict promises requests switches failovers write_gaps record page options peak_mib"
    shown = {figure: one for figure, one in result.items() if figure not in usual.split() and "link_" not in figure}
print(name, result["verdict"], *(f"{figure.removesuffix('_seconds')}={brief(one)}" for figure, one in shown.items()))
