"""Turns a page of a listing into tokens, which is most of a comparison's work.

One pattern reads the usual page, at a tenth of what its tree of XML would cost. It gives a page only if it has
understood every entry, and any other is left to the XML parser. A long listing has child processes do this, which
run this module, so that the auditor's event loop stays free for copying.
"""

import asyncio
import contextlib
import logging
import os
import re
import string
import sys

from msgspec import DecodeError, msgpack

from siteswitch.stores.object_names import hashed_object_of
from siteswitch.stores.stamps import stamp_of
from siteswitch.stores.tokens import stamped_token

log = logging.getLogger(__name__)

Tokens = dict[str, bytes]
"""By name, in the listing's order. An object that is not the harness's has an empty one."""
Traits = dict[str, tuple[int, str]]
"""By name, in the listing's order, each object's size and ETag."""

_CHILDREN, _PAGES_BEFORE_CHILDREN, _NICENESS = 2, 20, 5
_CHILD_S, _LENGTH_BYTES = 30.0, 4
_decode = msgpack.Decoder(Tokens | None).decode
_ENTRIES = re.compile(
    r"<Contents><Key>([^<]++)</Key><LastModified>[^<]*+</LastModified>"
    r"<ETag>([^<]++)</ETag>(?:<Checksum\w++>\w*+</Checksum\w++>)*+<Size>(\d{1,18}+)</Size>",
    re.ASCII,
).findall
_IN_ETAGS = f"{string.ascii_letters}{string.digits}_-<".encode()
_IN_NAMES = _IN_ETAGS + b"./="
"""Each column is joined by a `<`, and is decoded and checked as one text."""


def _has_only(text: str, allowed: bytes) -> bool:
    return not text.encode("latin-1").translate(None, allowed)


def skim(answer: bytes) -> Traits | None:
    text = answer.decode("latin-1")
    if not text[-100:].rstrip().endswith("</ListBucketResult>"):
        return None
    if len(entries := _ENTRIES(text)) != text.count("<Contents"):
        return None
    if not entries:
        return {}
    name_column, etag_column, sizes = zip(*entries, strict=True)
    names, etags = "<".join(name_column), "<".join(etag_column)
    if "<EncodingType>url<" in text:
        names = names.replace("%2F", "/").replace("%3D", "=")
    if quote := next(filter(etags.startswith, ("&quot;", "&#34;", '"')), ""):
        etags = etags.removeprefix(quote).removesuffix(quote).replace(f"{quote}<{quote}", "<")
    if not (_has_only(names, _IN_NAMES) and _has_only(etags, _IN_ETAGS)):
        return None
    return dict(zip(names.split("<"), zip(map(int, sizes), etags.split("<"), strict=True), strict=True))


def tokens_of(page: Traits) -> Tokens:
    return {
        name: stamped_token(one[0], one[1], size, stamp_of(etag)) if (one := hashed_object_of(name)) else b""
        for name, (size, etag) in page.items()
    }


def _tokens_in(answer: bytes) -> Tokens | None:
    return tokens_of(page) if (page := skim(answer)) else None


class Skimmers:
    """For one listing. A child that fails in any way is dropped, and with none left this process does the work."""

    def __init__(self) -> None:
        self._pages = 0
        self._children: list[asyncio.subprocess.Process] = []
        self._idle = asyncio.Queue[asyncio.subprocess.Process | None]()

    async def tokens_in(self, answer: bytes) -> Tokens | None:
        """None if the page is empty, or is for the XML parser."""
        self._pages += 1
        if self._pages == _PAGES_BEFORE_CHILDREN:
            await self._start()
        if not (self._children and answer):
            return _tokens_in(answer)
        child, whole = await self._idle.get(), False
        try:
            if child and child.stdin and child.stdout:
                async with asyncio.timeout(_CHILD_S):
                    child.stdin.write(len(answer).to_bytes(_LENGTH_BYTES) + answer)
                    length = int.from_bytes(await child.stdout.readexactly(_LENGTH_BYTES))
                    tokens: Tokens | None = _decode(await child.stdout.readexactly(length))
                whole = True
                return tokens
        except (OSError, EOFError, RuntimeError, DecodeError) as error:
            log.warning("going on without a process that read listings: %r", error)
        finally:
            # One that has not given its whole answer would give the rest for the next page.
            if child and not whole:
                self._drop(child)
            if whole or not self._children:
                self._idle.put_nowait(child if whole else None)
        return _tokens_in(answer)

    async def _start(self) -> None:
        pipe = asyncio.subprocess.PIPE
        with contextlib.suppress(OSError):
            for _ in range(_CHILDREN):
                child = await asyncio.create_subprocess_exec(
                    sys.executable, "-P", "-m", __name__, stdin=pipe, stdout=pipe, limit=1 << 20
                )
                self._children.append(child)
                self._idle.put_nowait(child)

    def _drop(self, child: asyncio.subprocess.Process) -> None:
        with contextlib.suppress(ValueError, ProcessLookupError):
            self._children.remove(child)
            child.kill()

    def close(self) -> None:
        for child in list(self._children):
            self._drop(child)


def _serve() -> None:
    """It ends with its input, and so with its parent."""
    os.nice(_NICENESS)
    while length := int.from_bytes(sys.stdin.buffer.read(_LENGTH_BYTES)):
        packed = msgpack.encode(_tokens_in(sys.stdin.buffer.read(length)))
        sys.stdout.buffer.write(len(packed).to_bytes(_LENGTH_BYTES) + packed)
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    with contextlib.suppress(BrokenPipeError, KeyboardInterrupt):
        _serve()
