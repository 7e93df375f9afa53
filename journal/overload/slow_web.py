"""Reads through HAProxy while one web process is stopped for 450 ms in every 500, with and without `?prompt`.

Usage: slow_web.py FOLDER
"""

import asyncio
import random
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import aiohttp
import psutil

from siteswitch_lab.lab import Lab


async def measure(url, process):
    seen, began = [], time.monotonic()

    async def read():
        sent = time.monotonic()
        async with session.get(f"{url}/pages/Page-{random.randrange(300)}") as response:
            await response.read()
            seen.append((time.monotonic() - sent, sent - began, response.status))

    async def stutter():
        for _ in range(24):
            process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(0.45)
            process.send_signal(signal.SIGCONT)
            await asyncio.sleep(0.05)

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session, asyncio.TaskGroup() as tasks:
        tasks.create_task(stutter())
        for number in range(6000):
            await asyncio.sleep(began + number / 500 - time.monotonic())
            tasks.create_task(read())
    last = max(at for took, at, _ in seen if took > 0.2)
    for since in (2, 3):
        later = sorted(took for took, at, _ in seen if at > since)
        print(f"p99 after {since} s: {later[len(later) * 99 // 100]:.3f} s", end="; ")
    print(f"last slow read at {last:.1f} s; failed: {sum(status != 200 for *_, status in seen)}")


with Lab.up(sys.argv[1], cells=True, shards=2, web=6, pages=300, content=False) as lab:
    text = Path("deploy/haproxy-cells.cfg").read_text().replace(" resolvers names", "")
    for node in lab.nodes(role="web"):
        text = text.replace(f"web-{node.index // 3}-{node.index % 3}.{node.place}.example.org:8000", node.address)
    for asked in ("", "?prompt") * 3:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            path = Path(sys.argv[1], "haproxy.cfg")
            path.write_text(text.replace("?prompt", asked).replace("bind :8080", f"bind fd@{listener.fileno()}"))
            with subprocess.Popen(["/usr/sbin/haproxy", "-q", "-db", "-f", path], pass_fds=[listener.fileno()]) as run:
                time.sleep(3 + random.random())
                print(asked or "plain", end=": ")
                url = f"http://127.0.0.1:{listener.getsockname()[1]}"
                asyncio.run(measure(url, psutil.Process(lab.pid("east-web-0"))))
                run.terminate()
