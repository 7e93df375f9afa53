#!/bin/bash
# One run of `bench reads` on a lab of the checkout in this folder, driven by the checkout that $1 names.
lab=$(mktemp -d)/lab
trap '.venv/bin/siteswitch lab down --dir $lab >/dev/null 2>&1; rm -rf $lab' EXIT
.venv/bin/siteswitch lab up --dir "$lab" --pages 5000 --media 5000 --web 2 >/dev/null 2>&1
"$1"/.venv/bin/siteswitch bench reads --dir "$lab" --pages 5000 --rounds 24 --json 2>/dev/null | python3 -c '
import json, sys
result = json.load(sys.stdin)
print(result["verdict"])
for name, f in result.items():
    if isinstance(f, dict) and "cpu_us" in f:
        print(name, f["per_second"], f["per_web_core_second"], f["web_busy"], f["site_cpu_us"],
              " ".join(f"{role}={us:.0f}" for role, us in f["cpu_us"].items()), *list(f["latency_ms"].values())[:2])'
if [ . -ef "$1" ]; then timeout 40 .venv/bin/python journal/held-pages/limits.py "$lab" 2>&1 | tail -6; fi
