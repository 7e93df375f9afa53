"""The memory that a web process's full share of pages takes, and its longest pauses. It needs no lab."""

import gc
import time
from types import SimpleNamespace

import psutil

from lorewiki import views
from lorewiki.render import render
from siteswitch.frontends.http.finished import finishing
from siteswitch.guard import Payload
from siteswitch.guard.read.held import Held
from siteswitch.guard.read.loading import Parts
from siteswitch.guard.read.reads import Reader
from siteswitch.protocol.keys import Body, Head, Link
from siteswitch_lab import seed

PAGES = 670_000
form = finishing(views.page_as_html, {"Lorewiki-Site": "east"}, 1, False)
reader, parts = SimpleNamespace(held=Held(2400 << 20)), Parts(b"", Payload(render(seed.page_text(1).encode())))
body, pauses = Body("content", parts.body.size, parts.body.digest), {}


def timed(name, work, *arguments):
    began = time.process_time()
    work(*arguments)
    pauses[name] = max(pauses.get(name, 0), round((time.process_time() - began) * 1000, 1))


def keep(number, edit=0):
    key, version = seed.page_name(40 * number)
    links = (Link(*seed.file_name(40 * number)),) if number % 5 else ()
    Reader.keep(reader, Head(key, version + edit, False, 0, body, links), parts, form, 0, 0)


gc.freeze()
gc.set_threshold(20_000, 20, 50)
before = psutil.Process().memory_info().rss
for number in range(PAGES):
    timed("a page while filling", keep, number)
used = psutil.Process().memory_info().rss - before
size = len(reader.held.peek(seed.page_name(40)[0], form).value)
print(f"{len(reader.held)} of {size} bytes: {used / PAGES:.0f} each, counted as {reader.held.size / PAGES:.0f}")
gc.freeze()  # As the server does, like the collections of the young.
for number in range(2 * PAGES):
    if not number % 1000:
        timed("collecting the young", gc.collect, 0)
    timed("an edit", keep, number % PAGES, 1 + number // PAGES)
for generation in (0, 1, 2, 2):
    timed(f"collecting generation {generation}", gc.collect, generation)
print("longest, in ms:", pauses)
