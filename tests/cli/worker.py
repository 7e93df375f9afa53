"""A job worker: `worker.py SITE URL FOLDER` takes each file in FOLDER/queue, and saves a page for it.

It notes what it does in FOLDER/log, and finishes the job in hand when it is asked to stop.
"""

import fcntl
import json
import signal
import sys
import time
import urllib.request
from pathlib import Path

site, url, folder = sys.argv[1], sys.argv[2], Path(sys.argv[3])
asked = []
signal.signal(signal.SIGTERM, lambda *_: asked.append(True))
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def save(title):
    opener.open(urllib.request.Request(f"{url}/pages/{title}", json.dumps({"text": site}).encode(), method="PUT"))


with (folder / "log").open("a", buffering=1) as log:
    try:
        fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        print(site, "overlaps", file=log)
    print(site, "starts", file=log)
    while not asked:
        if job := next((folder / "queue").iterdir(), None):
            save(job.name)
            job.unlink()
        time.sleep(0.05)
    save("Last-words")
