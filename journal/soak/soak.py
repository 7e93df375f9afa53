"""Runs a light load with a switch between its rounds, and samples each node's memory and disk once a minute.

A transaction stays open at each primary throughout.

Usage: soak.py FOLDER MINUTES. The samples go to FOLDER/samples.csv.
"""

import csv
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
import psycopg

from siteswitch_lab.lab import Lab

folder, minutes, began = Path(sys.argv[1]), float(sys.argv[2]), time.monotonic()


def minute():
    return (time.monotonic() - began) / 60


def sample(lab):
    with (folder / "samples.csv").open("w", buffering=1) as file:
        rows = csv.writer(file)
        rows.writerow(["minute", "node", "rss_mib", "descriptors", "threads", "disk_mib"])
        while True:
            for node in lab.nodes():
                process = psutil.Process(lab.pid(node.name))
                used = subprocess.run(["du", "-sm", folder / "lab/data" / node.name], capture_output=True, text=True)
                figures = process.memory_info().rss >> 20, process.num_fds(), process.num_threads()
                rows.writerow([round(minute()), node.name, *figures, used.stdout.partition("\t")[0]])
            time.sleep(60)


def leave_open(shard):
    connection = psycopg.connect(shard["primary"], password=shard["password"])
    connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
    connection.execute("SELECT count(*) FROM pg_class")
    return connection


with Lab.up(folder / "lab", pages=1000, media=100, web=2) as lab:
    held = [leave_open(site["stores"]["rows"]["shards"][0]) for site in lab.info()["sites"].values()]
    threading.Thread(target=sample, args=[lab], daemon=True).start()
    options = f"--seconds 150 --rate 20 --hot-rate 5 --pages 1000 --dir {folder}/lab --runs {folder}/runs --json"
    sites = ["west", "east"]
    while minute() < minutes:
        load = subprocess.run([sys.executable, "-m", "siteswitch", "bench", "steady", *options.split()])
        print(round(minute()), load.returncode, lab.run("switch", "--to", sites[0])[0], flush=True)
        sites.reverse()
