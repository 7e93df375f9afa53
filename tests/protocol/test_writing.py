"""Every way through a try's steps: each may succeed, fail, or be given up before or during its call."""

import copy
import itertools
from types import SimpleNamespace

import pytest

from siteswitch.protocol.journal import Carriage, Fate
from siteswitch.protocol.keys import TRIAL, Body, Condition, Result, Revision, Verdict, Write
from siteswitch.protocol.versions import pack
from siteswitch.protocol.writing import Safety, Step, Try, Wait

KEY, VERSION, ABSENT = ("page", "a"), pack(1, 1), Condition(exists=False)
PUT, DELETE = Revision(KEY, 0, data=b"text", body=Body("content", 1, b"")), Revision(KEY, 0, deleted=True)
CALM = SimpleNamespace(state=SimpleNamespace(epoch=1, unseen_tries=()), may_lack_revisions=False)
BEHIND = SimpleNamespace(state=SimpleNamespace(epoch=0, unseen_tries=()), may_lack_revisions=False)
VERDICTS = [Verdict(result) for result in Result] + [Verdict(Result.CREATED, resent=True)]


def answers(it):
    """What the current step may come to, if it does not fail."""
    return {
        Step.INTEND: [lambda it: it.numbered(VERSION, 0)],
        Step.DATE: [lambda it: it.dated(it.write)],
        Step.FORESEE: [lambda it, holds=holds: it.foreseen(holds=holds) for holds in (True, False)],
        Step.SHIP: [lambda it, c=c: it.shipped(c) for c in Carriage if c <= it.intent.carriage],
        Step.VET: [lambda it: it.vetted(CALM.state, None)],
        Step.LOOK: [lambda it, lost=lost: it.looked(None, lost) for lost in ((), [it.intent])],
        Step.FORWARD: [lambda it, yes=yes: it.forwarded(has_arrived=yes) for yes in (True, False)],
        Step.COMMIT: [lambda it, v=v: it.judged(v) for v in VERDICTS],
        Step.QUEUE: [lambda it, v=v: it.judged(v) for v in VERDICTS if v.result != Result.CONTENDED],
        Step.WITHDRAW: [lambda it, safely=safely: it.withdrawn(safely=safely) for safely in (False, True)],
    }.get(it.step, [lambda it: it.prepared(it.row)])


def ends(it, taken=(), told=None):
    """Each end, with the steps whose calls were made, and whether the caller was told of a refusal as it gave up."""
    if it.step == Step.DONE:
        yield it, taken, told
        return
    for moment in ("never", "before", "during") if told is None else ("never",):
        one, step, now_told = copy.copy(it), it.step, told
        if moment == "before":
            one.give_up()
            now_told = one.is_harmless
        called = (step,) if one.leaves(step) else ()
        assert not (called and told is not None and step != Step.WITHDRAW), "it went on after it was given up"
        if moment == "during":
            one.give_up()
            now_told = one.is_harmless
        if one.step != step:
            yield from ends(one, taken + called, now_told)
            continue
        failures = [lambda it, surely=surely: it.failed(surely=surely) for surely in (False, True)]
        for result in answers(one) + failures:
            result(after := copy.copy(one))
            yield from ends(after, taken + called, now_told)


def tries():
    for condition, request, dated, links, holder in itertools.product(
        (None, ABSENT), (None, b"once"), (False, True), ((), [KEY]), (CALM, BEHIND)
    ):
        for carriage in (Carriage.BARE, Carriage.CARRIED, Carriage.EARLY):
            yield Try(put := Write(PUT, condition, request, dated=dated), put, links, carriage, holder)
        for carriage, safety in ((Carriage.EARLY, Safety.PARCEL), (Carriage.CARRIED, Safety.FORWARDED)):
            yield Try(put, put, links, carriage, holder, safety)
        yield Try(delete := Write(DELETE, condition, request), delete, (), Carriage.BARE, holder)


def test_every_way_through_keeps_the_rules():
    count = 0
    for count, (it, taken, told_refused) in enumerate(end for one in tries() for end in ends(one)):  # noqa: B007
        assert list(taken) == sorted(set(taken))
        assert (it.fate is not None) == bool(it.version), "the journal gets a fate for each version"
        if {Step.STORE, Step.COMMIT} & set(taken):
            assert (Step.SHIP if it.intent.carriage else Step.INTEND) in taken, "its intent is safe first"
        may_be_applied = (Step.INTEND in taken and it.intent.deleted) or (
            Step.SHIP in taken and it.intent.carriage == Carriage.EARLY
        )
        if told_refused or it.is_harmless:
            assert it.fate in (None, Fate.REFUSED)
            assert not (may_be_applied and it.version) or (it.was_withdrawn and not told_refused)
        if Step.COMMIT in taken and it.safety != Safety.IF_IN_TIME:
            assert it.carriage >= Carriage.CARRIED and not it.fell_short
            assert it.safety == Safety.PARCEL or (Step.FORWARD in taken) == (Step.STORE in taken)
        if it.fate == Fate.COMMITTED:
            needs_no_outcome = it.carriage == Carriage.EARLY and not it.verdict.resent
            assert (Wait.OUTCOME in it.waits) != needs_no_outcome
            assert (Wait.READERS in it.waits) == it.intent.deleted
    assert count > 10_000


def route(write, carriage=Carriage.BARE):
    it, taken = Try(write, write, (), carriage, CALM), []
    while it.step != Step.DONE:
        taken.append(it.step.name)
        answers(it)[0](it)
    return " ".join(taken)


@pytest.mark.parametrize(
    ("write", "carriage", "steps"),
    [
        (Write(PUT, request=b"once"), Carriage.EARLY, "INTEND SHIP STORE COMMIT"),
        (Write(PUT, ABSENT, b"once"), Carriage.CARRIED, "INTEND SHIP LOOK STORE COMMIT"),
        (Write(PUT, ABSENT, b"once"), Carriage.EARLY, "INTEND FORESEE SHIP STORE COMMIT"),
        (Write(PUT, Condition(exists=True)), Carriage.BARE, "INTEND LOOK COMMIT"),
        (Write(PUT, Condition(exists=True), origin=1), Carriage.BARE, "INTEND STORE COMMIT"),
        (Write(PUT, Condition(one_of=()), TRIAL), Carriage.BARE, "INTEND STORE COMMIT"),
        (Write(DELETE, ABSENT), Carriage.BARE, "INTEND COMMIT"),
    ],
    ids=["idempotent", "conditional", "conditional and early", "bound to fail", "replay", "trial", "delete"],
)
def test_a_write_takes_only_the_steps_that_it_needs(write, carriage, steps):
    assert route(write, carriage) == steps
