"""The tables of steps, over everything that their operations can observe."""

import dataclasses
from itertools import product

import pytest

from siteswitch.protocol import operations
from siteswitch.protocol.messages.moves import Progress
from siteswitch.protocol.operations import CHECK, DRAIN, FENCE, RETURN, Failover, Operation, Rejoin, Switch
from siteswitch.protocol.steps import failover, rejoin, switch

WORDS = [None] + [
    Progress("op", steps, outcome=outcome)
    for steps, outcome in product([[CHECK], [CHECK, DRAIN]], [None, "done", "refused", "aborted"])
]


def record(order, *steps, part_of=None):
    operation = Operation("op", order, "", 0, steps=[operations.Step(name) for name in steps])
    operation.part_of = part_of
    return operation


RECORDS = {
    failover: [record(Failover("west", dry_run=d, accept_backup=b)) for d, b in product([False, True], repeat=2)],
    rejoin: [record(Rejoin("east", dry_run=dry_run)) for dry_run in (False, True)],
    switch: [
        record(Switch("west", dry_run=dry_run), *steps, part_of=part_of)
        for dry_run, steps, part_of in product([False, True], [(), (FENCE,), (FENCE, RETURN)], [None, "first"])
    ],
}


def moves(module):
    """Every step that can follow another, with what led there."""
    choices = [WORDS if field.name == "progress" else [False, True] for field in dataclasses.fields(module.Seen)]
    lasts = {last for rule in module.TABLE.rules for last in rule.after}
    for last, operation, values in product(lasts, RECORDS[module], product(*choices)):
        seen = module.Seen(*values)
        yield last, operation, seen, module.TABLE.next_step(last, operation, seen)


@pytest.mark.parametrize("module", RECORDS, ids=lambda module: module.__name__)
def test_a_table_has_a_next_step_whatever_is_seen_and_leads_to_each(module):
    assert {step for *_, step in moves(module)} == set(module.Step)


@pytest.mark.parametrize("module", RECORDS, ids=lambda module: module.__name__)
def test_only_a_dropped_failover_repeats_a_step(module):
    order = [None, *module.Step]
    repeats = {(last, step) for last, _, _, step in moves(module) if order.index(step) <= order.index(last)}
    assert repeats == ({(failover.Step.ASK_THE_SCRIBES, failover.Step.HAND_OVER)} if module is failover else set())


@pytest.mark.parametrize("module", RECORDS, ids=lambda module: module.__name__)
def test_a_dry_run_takes_no_step_that_changes_anything(module):
    reached = {None}
    for _ in module.Step:
        for last, operation, seen, step in moves(module):
            if last in reached and operation.order.dry_run and not getattr(seen, "resumed", False):
                reached.add(step)
    assert {step.name for step in reached if step} <= {"CHECK", "STAY", "TRY_THE_SITE", "PREDICT"}


def test_a_switch_releases_the_requests_before_it_goes_on_from_its_hand_over():
    after = {step for last, *_, step in moves(switch) if last in (switch.Step.HAND_OVER, switch.Step.WAIT_FOR_WRITES)}
    assert after == {switch.Step.WAIT_FOR_WRITES, switch.Step.RELEASE}


def test_a_way_back_and_a_lapsed_switch_never_go_back_after_their_trial():
    for last, operation, seen, step in moves(switch):
        if last == switch.Step.TRY_WRITES and (operation.part_of or seen.lapsed):
            assert step == switch.Step.GIVE_UP
