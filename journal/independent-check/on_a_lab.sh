#!/bin/bash
# on_a_lab.sh FOLDER "LAB OPTIONS" RUN-OPTIONS...: starts a lab, runs the check on it, and judges FOLDER/record.jsonl.
here=$(dirname "$0"); folder=$1; lab=$2; shift 2
mkdir -p "$folder"
trap 'siteswitch lab down --dir "$folder/lab" > /dev/null' EXIT
siteswitch lab up --web 2 $lab --dir "$folder/lab" > /dev/null || exit
python "$here/run.py" "$folder/record.jsonl" --lab "$folder/lab" "$@" > "$folder/run.log" 2>&1
uptime
python "$here/check.py" "$folder/record.jsonl" | tee "$folder/verdicts.txt"
exit "${PIPESTATUS[0]}"
