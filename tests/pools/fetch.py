"""Fetches what the tests would otherwise fetch as they run, so that no test waits for a registry."""

import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor

from siteswitch_lab import binaries

OTHER_SERVERS = ("redis-server=8.8", "redis-server=6.2", "seaweedfs=4.18", "libfaketime=0.9.8", "gitea=1.25")
OTHER_SERVERS += tuple(binaries.OLDER_POSTGRES.values())
WAGTAIL = "wagtail==8.1.1"


def main(wheels):
    pip = [sys.executable, "-m", "pip", "wheel", "--quiet", "--disable-pip-version-check", "--wheel-dir", wheels]
    with ProcessPoolExecutor(2 + len(OTHER_SERVERS)) as pool:
        fetches = [
            pool.submit(binaries.fetch),
            pool.submit(subprocess.check_call, [*pip, "--requirement", "constraints.txt", "hatchling", WAGTAIL]),
            *(pool.submit(binaries.fetch_other, package) for package in OTHER_SERVERS),
        ]
    for fetch in fetches:
        fetch.result()


if __name__ == "__main__":
    main(*sys.argv[1:])
