"""Runs a command, and keeps stopping its labs' nodes for a moment, as a crowded machine does.

    python hiccup.py FOLDER LONGEST_S COMMAND...

Only processes whose working folder is under FOLDER are touched, and only in a lab that is ready.
"""

import contextlib
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil

from siteswitch_lab import processes

folder, longest_s, *command = sys.argv[1:]


def victims():
    """The lab starts each node in a session of its own."""
    for process in psutil.process_iter(["cwd"]):
        cwd = process.info["cwd"] or ""
        with contextlib.suppress(OSError):
            if cwd.startswith(folder) and os.getsid(process.pid) == process.pid and is_ready(Path(cwd)):
                yield process


def is_ready(path):
    return any((above / "run/ready").exists() for above in path.parents)


def disturb():
    while run.poll() is None:
        time.sleep(random.uniform(0, float(longest_s)))
        with contextlib.suppress(psutil.Error, IndexError):
            process = random.choice(known)
            if process.status() != psutil.STATUS_STOPPED:
                family = [process.pid, *(child.pid for child in process.children())]
                processes.send(family, signal.SIGSTOP)
                time.sleep(random.uniform(0, float(longest_s)))
                processes.send(family, signal.SIGCONT)


known, run = [], subprocess.Popen(command)
for _ in range(int(os.environ.get("AT_ONCE", 4))):
    threading.Thread(target=disturb).start()
while run.poll() is None:
    known = list(victims())
    time.sleep(1)
sys.exit(run.returncode)
