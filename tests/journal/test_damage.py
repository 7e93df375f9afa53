"""Whatever changes in a keeper's file, the keeper reads what it wrote or knows that it cannot."""

import asyncio
import contextlib
import random
import sqlite3
import subprocess
import sys
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from siteswitch.config import Node
from siteswitch.journal.bookmark import Bookmark
from siteswitch.journal.chain import Chain
from siteswitch.journal.log import Damaged, Facts, Log
from siteswitch.journal.mending import Mender
from siteswitch.network.calls import NotDelivered
from siteswitch.protocol.journal import Entry, Piece, SiteState, State
from siteswitch.protocol.versions import ORIGIN
from siteswitch_lab.simulation.layout import Layout

STATE = State("east", "scribe", (), ORIGIN + 2, "first", {"east": SiteState(), "west": SiteState()})
ENTRIES = [
    Entry(ORIGIN + 2 * n + 2, ORIGIN + 2 * n, n, 0, b"entry %02d " % n * 9, state=None if n % 5 else STATE).sealed()
    for n in range(60)
]
ENTRIES[33] = replace(ENTRIES[33], pieces=(Piece(1, 0, b"sealed values"),))
FACTS = Facts(promised=7, safe=ENTRIES[-3].version, amnesiac=False, tick=9)

RELEASED_KEEPER = """
import sys
from siteswitch.journal.log import Facts, Log
from siteswitch.protocol.journal import Entry
from siteswitch.protocol.versions import ORIGIN

log = Log(sys.argv[1])
log.append([Entry(ORIGIN + n + 1, ORIGIN + n, n, 0, b"entry %d." % n) for n in range(5, 12_000)])
log.sync(Facts(promised=7, amnesiac=False))
"""


def written(path, entries=ENTRIES):
    with contextlib.closing(Log(path)) as log:
        log.append(entries)
        log.sync(FACTS)
    return path.read_bytes()


def held(path):
    with contextlib.closing(Log(path)) as log:
        return log.facts(), list(log.entries(0))


def test_no_flipped_bit_changes_an_answer(tmp_path):
    path = tmp_path / "journal"
    original, dice = written(path), random.Random(0)
    questions = [
        (lambda log: log.facts(), FACTS),
        (lambda log: list(log.entries(0)), ENTRIES),
        (lambda log: list(log.entries(ENTRIES[29].version)), ENTRIES[30:]),
        (lambda log: log.last(with_state=True), ENTRIES[55]),
        (lambda log: log.last(at_most=ENTRIES[40].previous + 1), ENTRIES[39]),
        (lambda log: [log.has(ORIGIN + n) for n in range(1, 123)], [n % 2 == 0 and n < 121 for n in range(1, 123)]),
    ]
    # Every bit of the file's header and of each page's, and one of each third byte elsewhere.
    bits = [bit for bit in range(8 * len(original)) if bit < 8 * 112 or bit % (8 * 4096) < 8 * 16]
    bits += [8 * at + dice.randrange(8) for at in range(0, len(original), 3) if original[at]]
    noticed = 0
    for bit in bits:
        changed = bytearray(original)
        changed[bit // 8] ^= 1 << bit % 8
        path.write_bytes(changed)
        with contextlib.suppress(Damaged), contextlib.closing(Log(path)) as log:
            for question, answer in questions:
                try:
                    assert question(log) == answer, bit
                except Damaged:
                    noticed += 1
    assert noticed > len(bits) / 2


@pytest.mark.parametrize("index", [0, 30, 59])
def test_a_missing_row_is_damage_and_nothing_more_is_acknowledged(tmp_path, index):
    written(path := tmp_path / "journal")
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute("DELETE FROM entries WHERE version = ?", (ENTRIES[index].version,))
    log = Log(path)
    with pytest.raises(Damaged):
        log.has(ENTRIES[index].version)
    with pytest.raises(Damaged):
        log.sync(FACTS)


def test_an_entry_that_changed_on_its_way_is_not_taken():
    chain = Chain(Log(":memory:"))
    assert not chain.merge([replace(ENTRIES[0], packed=b"another")])
    assert chain.merge(ENTRIES[:1])


def test_a_released_journal_opens_whole_and_is_protected_from_then_on(tmp_path, released):
    path = tmp_path / "journal"
    subprocess.run([sys.executable, "-c", RELEASED_KEEPER, path], env=released, check=True)
    entries = [Entry(ORIGIN + n + 1, ORIGIN + n, n, 0, b"entry %d." % n) for n in range(5, 12_000)]
    assert held(path) == held(path) == (Facts(promised=7, amnesiac=False), entries)
    path.write_bytes(path.read_bytes().replace(b"entry 12.", b"entry 13."))
    with pytest.raises(Damaged):
        held(path)


def test_a_journal_with_the_receipts_of_0_5_0_opens_whole(tmp_path, releases):
    path, receipts = tmp_path / "journal", "f = log.facts(); f.receipts.take([ORIGIN + 9, 8 << 43], 7); log.sync(f)"
    subprocess.run([sys.executable, "-c", RELEASED_KEEPER + receipts, path], env=releases("0.5.0"), check=True)
    facts, entries = held(path)
    assert b"receipts" in path.read_bytes()
    assert (facts, len(entries)) == (Facts(promised=7, amnesiac=False), 11_995)


def test_a_journal_of_0_6_1_opens_whole_and_is_then_refused_by_that_release(tmp_path, releases):
    """Its failover would leave out the open transactions that today's keepers hold as decided."""
    path, run = tmp_path / "journal", partial(subprocess.run, env=releases("0.6.1"), capture_output=True, text=True)
    run([sys.executable, "-c", RELEASED_KEEPER, path], check=True)
    facts, entries = before = held(path)
    assert (facts, len(entries)) == (Facts(promised=7, amnesiac=False), 11_995)
    assert "has format 3; this siteswitch reads 2" in run([sys.executable, "-c", RELEASED_KEEPER, path]).stderr
    assert held(path) == before


def keepers_alone():
    """Each is named after its place."""
    config = Layout().config()
    places = {name: replace(at, keepers={name: Node(address="nowhere:1")}) for name, at in config.places.items()}
    return replace(config, places=places)


async def test_a_mended_keeper_admits_that_it_has_lost_its_voided_entries(tmp_path):
    path, config = tmp_path / "west", keepers_alone()
    with contextlib.closing(Log(path)) as log:
        log.append(ENTRIES)
        log.keep_voided(ENTRIES[50].version)
        log.sync(FACTS)
    await Mender(config, "west", SimpleNamespace(), path).run()
    assert held(path) == (replace(FACTS, emptied_through=ENTRIES[-1].version), ENTRIES)


async def test_two_damaged_keepers_mend_each_other_with_the_third_place_gone(tmp_path):
    config = keepers_alone()
    menders, wanted = {}, {"west": ENTRIES[:50], "witness": ENTRIES}

    async def call(node, message, _timeout_s):
        if node not in menders:
            raise NotDelivered(node)
        return await menders[node].handle(message)

    for name, entry in (("west", b"entry 20"), ("witness", b"entry 40")):
        (tmp_path / name).write_bytes(written(tmp_path / name, wanted[name]).replace(entry, b"entry 99", 1))
        menders[name] = Mender(config, name, SimpleNamespace(call=call), tmp_path / name)
    async with asyncio.timeout(20):
        await asyncio.gather(*(mender.run() for mender in menders.values()))
    assert {name: held(tmp_path / name) for name in wanted} == {name: (FACTS, wanted[name]) for name in wanted}


async def test_a_journal_is_believed_after_a_restart_or_mending_but_not_after_a_restore_or_a_reboot(tmp_path):
    def restart(tick=None):
        with contextlib.closing(Log(path)) as log:
            log.believe(latest := log.is_latest())
            log.sync(replace(log.facts(), tick=tick or log.facts().tick))
            return latest

    def vouch():
        with contextlib.closing(Log(path)) as log:
            log.believe(True)
            log.sync(log.facts())

    backup = written(path := tmp_path / "journal", ENTRIES)
    vouch()
    assert restart(FACTS.tick + 1)
    config = keepers_alone()
    await Mender(config, "east", None, path).run()
    assert restart()
    path.write_bytes(backup)
    await Mender(config, "east", None, path).run()
    assert not restart(FACTS.tick + 9)
    assert not restart()
    vouch()
    assert restart()
    Bookmark(path).erase()
    assert not restart()
