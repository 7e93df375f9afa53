"""Run `siteswitch bench ARGUMENTS` in the current checkout, and print its verdict and main figures on one line."""

import json
import os
import re
import subprocess
import sys
import time

LEFT_OUT = """format name verdict promises requests switches failovers write_gaps record page options cores
pause_by_kind_seconds claimed_pause_seconds group_pause_seconds patroni_pause_seconds cores_under_load
stages_ms writes_acknowledged generator_p99_lateness_ms load_average_before""".split()  # noqa: SIM905
UNITS = re.compile("_seconds|_latency_ms")


def brief(value: object) -> str:
    if isinstance(value, dict):
        return "{" + " ".join(f"{UNITS.sub('', name)}={brief(part)}" for name, part in value.items()) + "}"
    return ",".join(map(brief, value)) if isinstance(value, list) else str(value)


start = time.monotonic()
limit = ["timeout", "--signal=INT", "--kill-after=30", os.environ.get("LIMIT_SECONDS", "900")]
command = [*limit, ".venv/bin/siteswitch", "bench", *sys.argv[1:], "--json"]
done = subprocess.run(command, capture_output=True, text=True)
result = json.loads(done.stdout or '{"verdict": "none"}')
busy = sum(role["all"] for role in result.get("cores_under_load", {}).values())
print(brief({name: part for name, part in result.items() if name not in LEFT_OUT}))
print(*sys.argv[1:], f"verdict={result['verdict']} took={time.monotonic() - start:.0f} busy_cores={busy:.1f}")
if result["verdict"] != "pass":
    broken = [each for each in result.get("promises", []) if each["verdict"] in ("fail", "inconclusive")]
    for each in broken:
        print(each["name"], each["verdict"], each["offence_count"], brief(each["doubts"] + each["offences"])[:400])
    if not broken:
        print(done.stderr[-600:])
