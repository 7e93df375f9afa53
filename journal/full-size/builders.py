"""Times the two offline builders on one cell's share of the whole site: builders.py FOLDER FILES PAGES."""

import gc
import inspect
import os
import shutil
import sys
import time
from pathlib import Path

from siteswitch_lab import seed, sorted_tables
from siteswitch_lab.loading import garage_index, shares
from siteswitch_lab.plan import cores
from siteswitch_lab.servers.cassandra import _java


def timed(what, folder, count, work):
    began, used = time.monotonic(), sum(os.times()[:4])
    work()
    seconds, cpu = time.monotonic() - began, sum(os.times()[:4]) - used
    size = sum(file.stat().st_blocks * 512 for file in folder.rglob("*"))
    print(f"{what}: {seconds:.1f} s, {cpu:.1f} s of CPU; each {cpu / count * 1e6:.1f} us and {size / count:.0f} bytes")
    shutil.rmtree(folder)


if __name__ == "__main__":
    gc.disable()
    folder, files, pages = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    if files:
        numbers = shares.in_text_order(shares.owned("media/File-", 400_000_000, 0, 40)[-files:])
        spread = "cores" in inspect.signature(garage_index.build).parameters  # Release 0.5.0 used one process.
        given = (numbers, cores()) if spread else (map(int, numbers),)
        what = f"{files:,} files of {len(seed.file_bytes(int(numbers[0])))} bytes"
        timed(what, folder, files, lambda: garage_index.build(folder, os.urandom(32), *given))
    if pages:
        ring = -(2**63), -(2**63) + 2**64 * 3 // 40
        what = f"3/40 of {pages:,} pages"
        timed(what, folder, pages * 3 / 40, lambda: sorted_tables.build(_java(), folder, pages, *ring))
