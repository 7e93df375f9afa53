"""The preloaded pages and files. Each is a pure function of its number, so a checker can tell them from any other."""

import functools
import hashlib
import random

from lorewiki.render import render
from siteswitch.protocol.keys import Key
from siteswitch.protocol.versions import Version, pack

_VOCABULARY = """
    amber anvil archive ash banner barrow beacon bridge canal castle cedar charter citadel coast compass copper crown
    delta dragon dune ember empire envoy falcon ferry fjord forest forge garden glacier granite guild harbor harvest
    herald island ivory keep lantern ledger legend library lighthouse market meadow monastery moon oracle orchard
    pilgrim prince quarry queen raven realm relic river saga scholar scroll silver spire storm temple tide tower treaty
    valley voyage warden willow winter the of and in under beyond from with was built ruled lost found crossed named
"""
_WORDS = _VOCABULARY.split()
PROSES = 100_000
"""Later pages repeat one under their own title. Drawing the words was most of the work of a large load."""
_FULL_FILES = 1_000_000
"""Later files are smaller, so that a cell's 10 million fit on one small disk beside its rows."""


def page_text(i: int) -> str:
    """About 2 KB of Markdown."""
    return f"# Page {i}\n\n{_prose(i % PROSES)}"


def page_html(i: int) -> bytes:
    """What Lorewiki renders from that, at a twentieth of the cost."""
    return b"<h1>Page %d</h1>\n%b" % (i, _prose_html(i % PROSES))


def listed_files(i: int, files: int) -> range:
    """The numbers of those that a page lists, where loaded pages list some of so many."""
    return range(i % files, i % files + 1) if files and i % 5 else range(0)


@functools.cache
def _prose_html(number: int) -> bytes:
    return render(_prose(number).encode())


@functools.cache
def _prose(number: int) -> str:
    choose = random.Random(number).choices
    sections = (
        f"## {' '.join(choose(_WORDS, k=2)).title()}\n\n{' '.join(choose(_WORDS, k=100)).capitalize()}.\n"
        for _ in range(3)
    )
    return "\n".join(sections)


def file_bytes(i: int) -> bytes:
    """Bytes that do not compress."""
    return hashlib.shake_128(f"File-{i}".encode()).digest(1024 if i < _FULL_FILES else 256)


def page_version(i: int) -> Version:
    return pack(0, 2 * i + 1)


def file_version(i: int) -> Version:
    return pack(0, 2 * i + 2)


def page_name(i: int) -> tuple[Key, Version]:
    return ("page", f"Page-{i}"), page_version(i)


def file_name(i: int) -> tuple[Key, Version]:
    return ("media", f"File-{i}"), file_version(i)


def stored_file_name(i: int) -> str:
    """What `name_of(file_name(i))` gives, at a tenth of the cost. SortedTables.java does the same for pages."""
    return f"v1/media/File-{i}.0-{2 * i + 2}"
