"""What one core can do with Lorewiki's own responses when nothing is checked: python limits.py LAB_FOLDER.

It copies them from a running lab, and serves them from nginx and from a Python protocol that only looks the path up.
"""

import asyncio
import http.client
import multiprocessing
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from siteswitch_lab.bench import checked_reads
from siteswitch_lab.bench.usage import cpu_seconds
from siteswitch_lab.lab import Lab

PAGES, READS = 5000, 100_000
NGINX = """
daemon off; master_process off; pid {root}/pid; error_log stderr; worker_rlimit_nofile 20000;
events {{ worker_connections 1000; }}
http {{
    access_log off; open_file_cache max=15000 inactive=1h; open_file_cache_valid 1h; keepalive_requests 10000000;
    etag off; default_type "text/html; charset=utf-8";
    server {{
        listen {address}; root {root};
        add_header Content-Security-Policy "default-src 'none'; img-src 'self' https:; base-uri 'none'";
        add_header Vary Accept; add_header Cache-Control no-cache; add_header Lorewiki-Site east;
    }}
}}
"""


def bare(host, port, responses):
    class Protocol(asyncio.Protocol):
        def connection_made(self, transport):
            self.write = transport.write

        def data_received(self, data):
            self.write(responses[data[4 : data.find(b" ", 4)]])

    async def main():
        await asyncio.get_running_loop().create_server(Protocol, host, port, backlog=1000)
        await asyncio.Future()

    uvloop.run(main())


def measure(name, address, pid, keys, wanted):
    before = cpu_seconds(pid)
    tally = checked_reads.read(address, keys, wanted, processes=4, connections=256)
    print(name, f"{(cpu_seconds(pid) - before) / len(wanted) * 1e6:.1f} us", dict(tally.answers), flush=True)


lab = Lab(Path(sys.argv[1]))
web, keys, responses = lab.nodes("east", "web")[0], checked_reads.Keys(PAGES, PAGES), {}
with tempfile.TemporaryDirectory() as root:
    client = http.client.HTTPConnection(web.address)
    for path in (f"/{prefix}-{number}" for prefix in ("pages/Page", "media/File") for number in range(PAGES)):
        client.request("GET", path)
        body = (answer := client.getresponse()).read()
        (file := Path(root + path)).parent.mkdir(exist_ok=True)
        file.write_bytes(body)
        head = "".join(f"{name}: {value}\r\n" for name, value in answer.getheaders())
        responses[path.encode()] = f"HTTP/1.1 200 OK\r\n{head}\r\n".encode() + body
    Path(root, "nginx.conf").write_text(NGINX.format(root=root, address=f"{web.host}:18080"))
    nginx = subprocess.Popen(["/usr/sbin/nginx", "-e", "stderr", "-c", f"{root}/nginx.conf"])
    python = multiprocessing.Process(target=bare, args=(web.host, 18081, responses), daemon=True)
    python.start()
    try:
        time.sleep(1)
        wanted = keys.draw(READS, 0.8)
        for _ in range(2):
            measure("nginx", f"{web.host}:18080", nginx.pid, keys, wanted)
            measure("bare uvloop", f"{web.host}:18081", python.pid, keys, wanted)
            measure("Lorewiki, with no edits", web.address, lab.pid(web.name), keys, wanted)
    finally:
        nginx.terminate()
