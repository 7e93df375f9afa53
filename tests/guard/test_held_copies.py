"""The budgets of memory for held copies and for slow clients."""

import tracemalloc

from siteswitch.frontends.http.room import LOBBY_BYTES, ROOM_BYTES, Room
from siteswitch.guard import Form, Found
from siteswitch.guard.read.held import Copy, Held
from siteswitch.guard.read.reads import AS_FOUND
from siteswitch.protocol.keys import key_hash

PAGES, FILES = Form(bytes), Form(bytes, share=0.1)


def keep(held, form, name, size=2000, drops=None):
    links = (key_hash(("media", f"File-{name}")),)
    copy = Copy(("page", name), form, 1 << 44 | held.size, bytes(size), links, 0, size)
    held.keep(copy, held.drops if drops is None else drops)


def test_it_stays_within_its_budget_of_real_memory_and_keeps_what_is_read():
    tracemalloc.start()
    try:
        held = Held(10 << 20)
        for number in range(20_000):
            keep(held, PAGES, f"Page-{number}")
            assert held.use(("page", "Page-0"), PAGES)
        used, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert 8.5 * 2**20 < used < 10.5 * 2**20
    assert not held.use(("page", "Page-1"), PAGES)


def test_a_form_with_a_small_share_pushes_out_only_its_own():
    held = Held(1 << 20)
    for number in range(300):
        keep(held, PAGES, f"Page-{number}")
    for number in range(3000):
        keep(held, FILES, f"File-{number}")
    assert all(held.use(("page", f"Page-{number}"), PAGES) for number in range(300))
    assert held.use(("page", "File-2999"), FILES)


def test_a_drop_takes_every_form_and_bars_the_reads_that_began_before_it():
    held = Held(1 << 20)
    began = held.drops
    for form in (PAGES, FILES):
        keep(held, form, "a")
    held.drop([("page", "a")])
    keep(held, PAGES, "a", drops=began)
    assert (len(held), held.size) == (0, 0)
    keep(held, PAGES, "a")
    keep(held, PAGES, "b", drops=began)
    assert len(held) == 2


def test_a_full_lobby_drops_any_number_of_stalled_clients_and_a_full_room_drops_none():
    room, dropped = Room(), []

    class Client:
        def drop(self):
            dropped.append(self)
            room.claim(self, 0, 0)

    room.claim(Client(), 2 * ROOM_BYTES, 0)
    stalled = [Client() for _ in range(5000)]
    for client in stalled:
        room.claim(client, 0, 100)
    room.claim(Client(), 0, LOBBY_BYTES - 1000)
    assert room.is_full
    assert dropped == stalled[:-10]


def test_links_count_whether_or_not_their_keys_exist():
    tracemalloc.start()
    links = tuple((f"media{number}", f"{number:250}") for number in range(1000))
    taken = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    assert taken <= AS_FOUND.size(Found(1, b"", None, links)) < 1.2 * taken
