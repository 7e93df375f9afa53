"""The simulator's rows and PostgreSQL's give the same answers to the same calls.

Where they differ, a seed may blame the harness for the simulator's own bug, or miss a bug of the harness.
"""

import random

import pytest
from msgspec.structs import replace

from siteswitch.protocol.basis import intent_of
from siteswitch.protocol.findings import End
from siteswitch.protocol.journal import UNCONFIRMED, Loss
from siteswitch.protocol.keys import Condition, Write
from siteswitch_contracts.rows import NO_FLOORS, A, B, revision, tombstone
from siteswitch_lab.simulation.stores.rows import MemoryRows

WRITES = 12


def draw_revisions(dice, history):
    """Most are tries of a few requests. Each history has keys and versions of its own."""
    for sequence in range(history * WRITES + 1, (history + 1) * WRITES):
        kind, name = dice.choice([A, A, B])
        make = dice.choice([revision, revision, tombstone])
        request = dice.choice([None, *[f"{history} {name} {make.__name__} {n}".encode() for n in (0, 0, 0, 1)]])
        yield replace(make((kind, f"{name}{history}"), sequence), request=request)


def draw_write(dice, one, other):
    condition = dice.choice([None, None, None, Condition(exists=False), Condition(one_of=(other,))])
    return Write(replace(one, conditional=bool(condition)), condition, one.request, basis=dice.choice([0, 0, other]))


def draw_change(dice, revisions):
    one, other = dice.choice(revisions), dice.choice(revisions).version
    intent, write = replace(intent_of(one), origin=dice.choice([0, UNCONFIRMED])), draw_write(dice, one, other)
    return dice.choice(
        [
            *[("commit", [write], NO_FLOORS)] * 5,
            ("commit", [draw_write(dice, each, other) for each in dice.sample(revisions, 4)], NO_FLOORS),
            *[("apply", [intent])] * 4,
            *[("strand", [Loss(intent, certain=dice.random() < 0.5)])] * 2,
            ("strand", [Loss(replace(intent, request=None), certain=True)]),
            ("preview", write, NO_FLOORS),
            ("copy_in", [one]),
            ("settle", [other]),
            ("void", other - 1, other + 1),
            ("release", [End(other, "removed", "")]),
            ("note_undone", [one.version for one in revisions]),
            ("lift_undone", [one.version for one in revisions]),
        ]
    )


def looks(revisions):
    keys, versions = sorted({one.key for one in revisions}), [one.version for one in revisions]
    return [
        ("remembered", sorted({one.request for one in revisions if one.request})),
        ("heads", keys),
        ("lost", versions),
        ("revisions", versions),
        ("stranded", keys),
        ("holds", [(one.key, one.version) for one in revisions]),
        ("ruled_out", [replace(intent_of(one), basis=versions[1]) for one in revisions if one.deleted]),
    ]


@pytest.mark.parametrize("shard", ["postgres"], indirect=True)
async def test_both_stores_answer_random_histories_alike(rows):
    simulated = MemoryRows()
    await simulated.install(2)
    for store in (rows, simulated):
        await store.fence(1, writable=True)
    for history in range(150):
        dice = random.Random(history)
        revisions = list(draw_revisions(dice, history))
        calls = [draw_change(dice, revisions) for _ in range(dice.randrange(4, 25))]
        for name, *arguments in calls + looks(revisions):
            real, model = [await getattr(store, name)(*arguments) for store in (rows, simulated)]
            assert model == real, f"{name}{arguments}, in history {history}: {calls}"
    assert await simulated.requests(b"", 100) == await rows.requests(b"", 100)
