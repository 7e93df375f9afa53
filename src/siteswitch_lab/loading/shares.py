"""Which of the loaded keys belong to one shard. At full size there are too many to hash one at a time."""

import zlib

import numpy as np
from numpy.typing import NDArray

Numbers = NDArray[np.int64]

_RUN = 10_000
# A CRC is linear, so the last four digits change that of any name by an amount that depends on them alone.
_ENDINGS = np.array([zlib.crc32(b"%04d" % n) ^ zlib.crc32(b"0000") for n in range(_RUN)], np.uint32)


def owned(prefix: str, count: int, shard: int, shards: int) -> Numbers:
    """The numbers below `count`, in order, that `key_hash` puts in the shard when they follow `KIND/PREFIX`."""
    short = (n for n in range(min(count, _RUN)) if zlib.crc32(f"{prefix}{n}".encode()) % shards == shard)
    runs = [np.fromiter(short, np.int64)]
    for start in range(_RUN, count, _RUN):
        hashes = _ENDINGS[: count - start] ^ np.uint32(zlib.crc32(f"{prefix}{start}".encode()))
        runs.append(start + np.flatnonzero(hashes % shards == shard))
    return np.concatenate(runs)


def in_text_order(numbers: Numbers) -> Numbers:
    """As their digits sort: 1, 10, 100, 11, 2."""
    digits = 1 + np.searchsorted(10 ** np.arange(1, 12), numbers, "right")
    return numbers[np.argsort(numbers * 10 ** (12 - digits) * 16 + digits)]
