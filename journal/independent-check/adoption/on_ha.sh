#!/bin/bash
# on_ha.sh FOLDER EPISODE...: runs the episodes on a fresh `ha` lab, within 9 minutes. The record is FOLDER/record.
folder=$1; shift
trap 'siteswitch lab down --dir "$folder/lab"' EXIT
git log --oneline -1; uptime
siteswitch lab up --size ha --web 1 --dir "$folder/lab" > /dev/null || exit
python "$(dirname "$0")/run.py" "$folder/lab" "$folder/record" --minutes "$(((530 - SECONDS) / 6))e-1" "$@"
uptime
