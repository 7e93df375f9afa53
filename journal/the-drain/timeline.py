"""A benchmark's pauses in short, with each switch's rounds from the scribes' logs.

siteswitch bench pause --dir LAB --json | python journal/the-drain/timeline.py LAB
"""

import json
import re
import sys
from pathlib import Path


def ms(seconds):
    return round(1000 * (seconds or 0))


result = json.loads(sys.stdin.readlines()[-1])
logs = [
    json.loads(line) for log in Path(sys.argv[1]).glob("logs/*scribe*.log") for line in log.open() if line[0] == "{"
]
timelines, steps = [], []
for message in (line["message"] for line in sorted(logs, key=lambda line: line["time"])):
    numbers = [ms(float(number)) for number in re.findall(r"\d+\.\d+", message)]
    if message.startswith("drained a round"):
        steps.append(str(numbers[0]))
    elif " fenced in " in message:
        last = " ".join(f"{store[:2]}{ms(float(time))}" for store, time in re.findall(r"'(\w+)': ([\d.]+)", message))
        timelines.append(f"rounds {' '.join(steps[-6:])} fence {numbers[0]} {last}")
        steps = []
print(result["verdict"], "failed writes:", result["client_errors_during_switches"], result["write_statuses"])
print("no switch:", result["gap_with_no_switch"], result["steady_latency_ms"], result["latency_during_switches_ms"])
print(result.get("caught_up_seconds", ""), "command, claimed, gaps of delete/media/page, in ms:")
figures = [result[name] for name in ("command_seconds", "claimed_pause_seconds", "pause_by_kind_seconds")]
for command, claimed, gaps, timeline in zip(*figures, timelines[-len(figures[0]) :], strict=False):
    print(ms(command), ms(claimed), "/".join(str(ms(gap)) for gap in gaps.values()), timeline)
