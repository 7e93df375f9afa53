"""Bodies that name their own write and key, so that any answer can be traced and checked byte for byte."""

import functools
import hashlib
import random
import re
import secrets
import zlib

from siteswitch_lab import seed
from siteswitch_lab.judge.record import SEED, UNTRACED

PAGE_BYTES = 2048
FILE_BYTES = 16384
DENSE = 1 << 31
"""A page whose write's number has this bit compresses about 2 times, and any other about 3."""

_LETTERS = b"etaoinshrdlucmfwyp"
_POOL = 1 << 18
_PARAGRAPH_BYTES = 660
_random = random.Random(0)
_words = [bytes(_random.choices(_LETTERS, k=_random.randint(2, 9))) for _ in range(2000)]
_PROSE = b" ".join(_random.choices(_words, [1 / rank for rank in range(1, 2001)], k=_POOL // 2))
# Each page spells the prose in an alphabet of its own. So it compresses as text does, and a batch no better than that.
_ALPHABETS = [bytes.maketrans(_LETTERS, bytes(_random.sample(_LETTERS, len(_LETTERS)))) for _ in range(1021)]
_MARK = re.compile(r"wrt([0-9a-f]{16})key[0-9a-f]{8}len([0-9a-f]{7})")
_MARK_BYTES = 40


def fresh_write() -> int:
    """A write's number, and the first of two billion that no other process or earlier run on the lab has used."""
    return (secrets.randbits(30) + 1) << 32


@functools.cache
def _dense_prose() -> bytes:
    dice = random.Random(1)
    words = [bytes(dice.choices(_LETTERS, k=dice.randint(2, 9))) for _ in range(20_000)]
    return b" ".join(dice.choices(words, [rank**-0.8 for rank in range(1, 20_001)], k=_POOL // 2))


def _mark(key: str, write: int, size: int) -> bytes:
    return f"wrt{write:016x}key{zlib.crc32(key.encode()):08x}len{size:07x}".encode()


def page_text(key: str, write: int, size: int = PAGE_BYTES) -> str:
    """Of at most `size` bytes, or else of the two marks alone."""
    mark, pool = _mark(key, write, size), _dense_prose() if write & DENSE else _PROSE
    draw, paragraphs = zlib.crc32(mark), [b"# " + mark]
    for done in range(0, size, _POOL):
        offset, alphabet = draw % _POOL, _ALPHABETS[(draw + done) % len(_ALPHABETS)]
        prose = pool[offset : offset + min(_POOL, size - done)].translate(alphabet)
        paragraphs += [prose[at : at + _PARAGRAPH_BYTES].strip() for at in range(0, len(prose), _PARAGRAPH_BYTES)]
    ending = b"\n\n%b\n" % mark
    return (b"\n\n".join(paragraphs)[: max(size - len(ending), len(paragraphs[0]))].rstrip() + ending).decode()


def file_bytes(key: str, write: int, size: int = FILE_BYTES) -> bytes:
    """They do not compress, and no two files share any."""
    mark = _mark(key, write, size)
    return mark + hashlib.shake_128(mark).digest(max(0, size - _MARK_BYTES))


def _seed_number(key: str) -> int:
    return int(key.rpartition("-")[2])


def _traced(body: str) -> tuple[int, int]:
    """The write that it says it is from, and that write's size."""
    found = _MARK.search(body)
    return (int(found[1], 16), int(found[2], 16)) if found else (SEED, 0)


def writes_in(stored: bytes) -> set[int]:
    """The writes whose bodies appear anywhere in bytes taken straight from a store."""
    return {int(number, 16) for number, _ in _MARK.findall(stored.decode("latin-1"))}


def _renders(html: str, text: str) -> bool:
    position = 0
    for line in (line.lstrip("# ") for line in text.split("\n")):
        if (position := html.find(line, position)) < 0:
            return False
        position += len(line)
    return True


def trace_page(key: str, text: str | None, html: str) -> tuple[int, str]:
    """The write that a page came from, and what is wrong with it, if anything. An HTML answer has no `text`."""
    write, size = _traced(html if text is None else text)
    expected = seed.page_text(_seed_number(key)) if write == SEED else page_text(key, write, size)
    if text is not None and text != expected:
        return UNTRACED, "the text is not one that was written to this page"
    if _traced(html)[0] != write or not _renders(html, expected):
        return UNTRACED, "the HTML is not a whole rendering of this page's text"
    return write, ""


def trace_file(key: str, body: bytes) -> tuple[int, str]:
    write, size = _traced(body[:_MARK_BYTES].decode("latin-1"))
    expected = seed.file_bytes(_seed_number(key)) if write == SEED else file_bytes(key, write, size)
    return (write, "") if body == expected else (UNTRACED, "the bytes are not ones that were written to this file")
