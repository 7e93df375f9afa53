"""A cell's ledger learns the same from sifted entries as from whole ones, whichever keepers it asks and when."""

import random

import pytest
from msgspec import msgpack

from siteswitch.journal import sieve
from siteswitch.protocol.journal import Carriage, Entry, Fate, Intent, Loss, Records
from siteswitch.protocol.keys import Cells
from siteswitch.protocol.ledger import Ledger
from siteswitch.stores.sharded import Stores

CELLS = 5


def chain(dice, length=60):
    entries, version, undecided = [], 0, []
    for _ in range(length):
        previous, records = version, Records()
        for _ in range(dice.randrange(8)):
            version += 1
            key, part = ("page", str(dice.randrange(40))), int(dice.random() < 0.1)
            records.intents.append(Intent(key, version, part=part, carriage=Carriage.SENT))
        undecided += records.intents
        for intent in dice.sample(undecided, dice.randrange(len(undecided) + 1)):
            undecided.remove(intent)
            records.fates.append((intent.version, fate := dice.choice(list(Fate))))
            records.carried |= {intent.version: Carriage.CARRIED} if dice.random() < 0.5 else {}
            records.losses += [Loss(intent, certain=False)] * (fate == Fate.UNKNOWN)
            records.upheld += [intent] * (dice.random() < 0.1)
        version += 1
        entries.append(Entry(version, previous, 0, 0, msgpack.encode(records)).sealed())
    return entries


def seen(batch, cells):
    own = batch.of_keys(cells.has)
    return [sorted(map(repr, records)) for records in (own.committed, own.refused, own.losses, own.upheld)]


@pytest.mark.parametrize("room", [3_000, 1 << 20])
@pytest.mark.parametrize("seed", range(20))
def test_a_cell_learns_all_of_its_own_and_waits_for_no_other(monkeypatch, seed, room):
    monkeypatch.setattr(sieve, "_MOST_BYTES", room)
    dice = random.Random(seed)
    entries, keepers = chain(dice), [sieve.Sieve(), sieve.Sieve()]
    for entry in dice.sample(entries, 20):  # Other readers have come first, from anywhere.
        dice.choice(keepers).sift(entry, Cells(frozenset([0]), CELLS))
    for indexes in ([0], [3], [1, 2], [4, 0]):
        cells = Cells(frozenset(indexes), CELLS)
        whole, own = Ledger(0), Ledger(0, cells)
        for entry in entries:
            sent = entry if dice.random() < 0.2 else dice.choice(keepers).sift(entry, cells)
            assert sent.intact
            assert seen(own.feed([sent]), cells) == seen(whole.feed([entry]), cells)
            assert list(own.open) == [v for v, intent in whole.open.items() if cells.has(intent.key) or intent.part]
            for index in indexes:
                assert own.through_by_shard(CELLS)[index] == whole.through_by_shard(CELLS)[index]


def test_no_entry_is_split_twice_and_a_damaged_one_goes_as_it_is(monkeypatch):
    monkeypatch.setattr(sieve, "_MOST_BYTES", 3_000)
    entries, keeper, split, records = chain(random.Random(0)), sieve.Sieve(), [], Entry.records
    monkeypatch.setattr(Entry, "records", lambda entry: split.append(entry.version) or records(entry))
    for index in range(CELLS):
        for entry in entries:
            keeper.sift(entry, Cells(frozenset([index]), CELLS))
    assert len(split) == len(entries)
    damaged = Entry(999, 998, 0, 0, entries[0].packed, checksum=1)
    assert keeper.sift(damaged, Cells(frozenset([0]), CELLS)) is damaged


@pytest.mark.parametrize("by_shard", [False, True])
@pytest.mark.parametrize(("shards", "nodes"), [(1, 1), (1, 3), (2, 2), (5, 5), (5, 10), (3, 9)])
def test_a_cache_node_follows_the_cell_of_every_key_that_it_may_hold(shards, nodes, by_shard):
    stores = Stores.__new__(Stores)
    stores.rows, stores.caches, stores.caches_by_shard = [None] * shards, [None] * nodes, by_shard
    for key in (("page", str(number)) for number in range(2_000)):
        assert all(stores.shard_index(key) in stores.cells_cached_at(node) for node in stores.cache_homes(key))
