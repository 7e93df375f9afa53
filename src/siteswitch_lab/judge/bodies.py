"""Bodies that name their own write and key, so that any answer can be traced and checked byte for byte."""

import hashlib
import random
import re
import secrets
import zlib

from siteswitch_lab import seed
from siteswitch_lab.judge.record import SEED, UNTRACED

PAGE_BYTES = 2048
FILE_BYTES = 16384

_POOL = 1 << 18
_random = random.Random(0)
_words = ["".join(_random.choices("etaoinshrdlucmfwyp", k=_random.randint(2, 9))) for _ in range(2000)]
_PROSE = " ".join(_random.choices(_words, k=_POOL // 4))
_NOISE = hashlib.shake_128(b"judge").digest(_POOL + FILE_BYTES)
_MARK = re.compile(r"wrt([0-9a-f]{16})key[0-9a-f]{8}")


def fresh_write() -> int:
    """A write's number, and the first of four billion that no other process or earlier run on the lab has used."""
    return (secrets.randbits(30) + 1) << 32


def _mark(key: str, write: int) -> str:
    return f"wrt{write:016x}key{zlib.crc32(key.encode()):08x}"


def page_text(key: str, write: int) -> str:
    mark = _mark(key, write)
    offset = zlib.crc32(mark.encode()) % _POOL
    size = PAGE_BYTES // 3 - 30
    paragraphs = (_PROSE[offset + size * n : offset + size * (n + 1)].strip() for n in range(3))
    return "\n\n".join([f"# {mark}", *paragraphs, mark]) + "\n"


def file_bytes(key: str, write: int) -> bytes:
    mark = _mark(key, write).encode()
    offset = zlib.crc32(mark) % _POOL
    return mark + _NOISE[offset : offset + FILE_BYTES - len(mark)]


def _seed_number(key: str) -> int:
    return int(key.rpartition("-")[2])


def _traced(body: str) -> int:
    found = _MARK.search(body)
    return int(found[1], 16) if found else SEED


def writes_in(stored: bytes) -> set[int]:
    """The writes whose bodies appear anywhere in bytes taken straight from a store."""
    return {int(number, 16) for number in _MARK.findall(stored.decode("latin-1"))}


def trace_page(key: str, text: str | None, html: str) -> tuple[int, str]:
    """The write that a page came from, and what is wrong with it, if anything. An HTML answer has no `text`."""
    write = _traced(html if text is None else text)
    expected = seed.page_text(_seed_number(key)) if write == SEED else page_text(key, write)
    if text is not None and text != expected:
        return UNTRACED, "the text is not one that was written to this page"
    if _traced(html) != write or not all(line.lstrip("# ") in html for line in expected.split("\n")):
        return UNTRACED, "the HTML is not a whole rendering of this page's text"
    return write, ""


def trace_file(key: str, body: bytes) -> tuple[int, str]:
    write = _traced(body[:40].decode("latin-1"))
    expected = seed.file_bytes(_seed_number(key)) if write == SEED else file_bytes(key, write)
    return (write, "") if body == expected else (UNTRACED, "the bytes are not ones that were written to this file")
