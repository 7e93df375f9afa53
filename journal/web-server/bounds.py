"""The CPU time of a cached page read, in µs, for several source trees in turn, on one lab of 20,000 pages.

    python bounds.py LAB/siteswitch.toml NAME=TREE[,CONNECTIONS[,PYTHON]]...

It needs `wrk`. The requests are those of `bench reads`.
"""

import os
import re
import statistics
import subprocess
import sys
import tempfile
import time

import psutil

ROUNDS, SECONDS, WARMING_SECONDS, FIRST_PORT = 3, 2, 8, 23400
SCRIPT = """local n = 0
request = function() n = (n + 1) % 20000 return wrk.format("GET", "/pages/Page-" .. n) end
wrk.headers["Accept"] = "application/json"
"""


def load(port: int, connections: str, seconds: int, script: str) -> subprocess.Popen[str]:
    words = ["wrk", "-t1", f"-c{connections}", f"-d{seconds}", "-s", script, f"http://127.0.0.1:{port}"]
    return subprocess.Popen(words, stdout=subprocess.PIPE, text=True)


def main(config: str, *variants: str) -> None:
    servers, costs = {}, {}
    for port, variant in enumerate(variants, FIRST_PORT):
        name, given = variant.split("=")
        tree, connections, python = (parts := given.split(",")) + ["", "256", sys.executable][len(parts) :]
        words = [python, "-m", "lorewiki", "-c", config, "--site", "east", "--listen", f"127.0.0.1:{port}"]
        process = psutil.Popen(words, env=os.environ | {"PYTHONPATH": f"{tree}/src"}, stderr=subprocess.DEVNULL)
        servers[name] = process, port, connections
    try:
        time.sleep(6)
        with tempfile.NamedTemporaryFile("w", buffering=1) as script:
            script.write(SCRIPT)
            for warming in [load(port, "64", WARMING_SECONDS, script.name) for _, port, _ in servers.values()]:
                warming.wait()
            for _ in range(ROUNDS):
                for name, (process, port, connections) in servers.items():
                    before = sum(process.cpu_times()[:2])
                    output = load(port, connections, SECONDS, script.name).communicate()[0]
                    sent, failed = (
                        sum(map(int, re.findall(text, output))) for text in (r"(\d+) requests in", r"responses: (\d+)")
                    )
                    used = sum(process.cpu_times()[:2]) - before
                    costs.setdefault(name, []).append(round(used * 1e6 / max(1, sent - failed)))
    finally:
        for process, *_ in servers.values():
            process.terminate()
    for name, each in costs.items():
        print(name, statistics.median(each), each)


if __name__ == "__main__":
    main(*sys.argv[1:])
