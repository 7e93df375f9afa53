"""Moves the writer to a site whose first scribe is starved, and then starves the scribe in office.

python on_a_lab.py [blind]    With `blind`, no stolen time is counted, so the choice goes by pings as it used to.
"""

import os
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from msgspec.structs import replace

from siteswitch_lab import lifecycle, plan
from siteswitch_lab.bench.base import latency_ms
from siteswitch_lab.judge import runs
from siteswitch_lab.judge.pauses import gaps
from siteswitch_lab.judge.workload import named_load
from siteswitch_lab.scale import starving

STOPS = starving.STOLEN * starving.PERIOD_S, (1 - starving.STOLEN) * starving.PERIOD_S
spans = {}


def with_spare_scribes(options, block):
    small = plan.on_one_machine(options, block)
    wanted = [(node.place, node.role) for node in small.nodes] + [(site, "scribe") for site in plan.SITES]
    hosts = (f"127.{block[0]}.{block[1]}.{2 + number}" for number in range(len(wanted)))
    return replace(small, nodes=plan.name_nodes([(*node, host) for node, host in zip(wanted, hosts, strict=True)]))


def measure(trial, name, seconds):
    began = trial.now()
    time.sleep(seconds)
    spans[name] = began, trial.now()


def script(trial):
    os.environ |= {} if "blind" in sys.argv else starving.ENVIRONMENT
    for name in ("east-scribe-0", "west-scribe-0"):
        trial.fault("kill", name)
        trial.fault("start", name)
    os.environ.pop(*starving.ENVIRONMENT, None)
    trial.settle()
    trial.fault("kill", "east-scribe-1")  # It has taken over, and is to give the office back.
    trial.settle()
    trial.fault("start", "east-scribe-1")
    with ExitStack() as stack, trial.load():
        for name in ("east-scribe-0", "west-scribe-0"):
            stack.enter_context(trial.lab.fitful(name, *STOPS))
        measure(trial, "starved in office", 10)
        measure(trial, "giving way", 45)
        measure(trial, "afterwards", 10)
        for number in range(4):
            step = trial.switch()
            spans[f"switch {number}, pause {step.result['write_pause_seconds']:.2f} s"] = step.start, step.end
            measure(trial, f"after switch {number}", 6)
    for node in trial.lab.nodes(role="scribe"):
        lines = trial.lab.log(node.name).read_text().splitlines()
        print(node.name, *(line[:150] for line in lines if "opened epoch" in line or "stolen" in line), sep="\n  ")


if __name__ == "__main__":
    lifecycle.on_one_machine = with_spare_scribes
    workload = named_load("standard", 2000, 200, 200, reads_per_write=1)
    with runs.lab_for(workload, None, content=False, shards=2, relays=2) as lab, tempfile.TemporaryDirectory() as to:
        judged = runs.run(lab, "starved", script, workload, Path(to))
    writes = [call for call in judged.record.calls if call.method == "PUT" and call.kind == "page"]
    for name, (began, ended) in spans.items():
        within = [call for call in writes if began < call.end < ended]
        gap = max(b - a for a, b in gaps(sorted(call.end for call in within if call.acknowledged), (began, ended)))
        print(name, latency_ms(within), f"longest gap {gap:.2f} s, 5xx {sum(call.status >= 500 for call in within)}")
    print({verdict.name: verdict.verdict for verdict in judged.verdicts})
