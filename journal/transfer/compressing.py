"""What compressing a batch of the benchmarks' pages, or of files, costs and saves."""

import os
import time
import zlib
from functools import partial

import zstandard

from siteswitch_lab.judge.bodies import page_text

batches = {
    "2 KB pages": [page_text(f"Page-{n}", n, 2_000).encode() for n in range(250)],
    "40 KB pages": [page_text(f"Page-{n}", n, 40_000).encode() for n in range(12)],
    "noise": [os.urandom(70_000) for _ in range(7)],
}
ways = {"zlib 1": partial(zlib.compress, level=1)}
ways |= {f"zstd {level}": zstandard.ZstdCompressor(level=level).compress for level in (1, 3, 6)}
for name, bodies in batches.items():
    whole = b"".join(bodies)
    for way, compress in ways.items():
        began = time.process_time()
        size = [len(compress(whole)) for _ in range(20)][-1]
        rate = 20 * len(whole) / (time.process_time() - began) / 1e6
        apart = sum(len(compress(body)) for body in bodies)
        print(f"{name}, {way}: {size / len(whole):.2f} together, {apart / len(whole):.2f} apart, {rate:.0f} MB/s")
