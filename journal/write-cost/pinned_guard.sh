#!/bin/sh
# The CPU time of a guard's read, with its threads free to move and held to one core. Run it in a checkout.
lab=$(mktemp -d)
.venv/bin/siteswitch lab up --dir "$lab" --no-content >/dev/null 2>&1
for pin in "" "taskset -c 5" "" "taskset -c 5"; do
    $pin .venv/bin/siteswitch bench guard --dir "$lab" --reads 15000 --large-mib 1 --json 2>/dev/null | python3 -c '
import json, sys
result = json.load(sys.stdin)
print(sys.argv[1] or "free", [(result[form]["cpu_us_per_small_get"], result[form]["small_gets_per_second"]) for form in ("async", "sync")])' "$pin"
done
.venv/bin/siteswitch lab down --dir "$lab" >/dev/null
