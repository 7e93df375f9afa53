"""The record: a file of JSON lines for each process, timed by the machine's one monotonic clock."""

import hashlib
import json
import os
import time

now = time.monotonic
SITES = ("east", "west")


def other(site):
    return SITES[1 - SITES.index(site)]


def digest(body):
    return hashlib.sha256(body).hexdigest()[:20]


class Record:
    """Each line reaches the kernel before `add` returns, so a process that is killed loses none."""

    def __init__(self, path):
        self.file = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def add(self, event, **facts):
        os.write(self.file, (json.dumps({"event": event, "t": now(), **facts}) + "\n").encode())


def load(folder):
    events = []
    for path in folder.glob("*.jsonl"):
        events += map(json.loads, path.read_text().split("\n")[:-1])  # The last is empty, or was cut by a kill.
    return sorted(events, key=lambda event: event["t"])
