"""No short history makes the harness's own writes destroy a user's. The rules of 0.5.0 show that the check can fail."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from repair_model import RULES, Budget, carried_by, explore

from siteswitch.protocol import lost_writes, repair
from siteswitch.protocol.findings import OPEN
from siteswitch.protocol.journal import Intent, Loss
from siteswitch.protocol.keys import Write
from siteswitch.protocol.lost_writes import DELETED, GIVEN_UP, OVERRULED, Case
from siteswitch.protocol.repair import Plan
from siteswitch.protocol.requests import choosing, giving_up, replaying

SMALL, LARGE = Budget(writes=2, disasters=2, repairs=3), Budget(writes=3, disasters=2, repairs=3, lost_bodies=1)


def test_no_history_destroys_an_acknowledged_write():
    endings = set()
    for world, history, offence in explore(LARGE):
        assert not offence, history
        endings.update(line.state for line in world.lines)
    assert endings == {"open", "restored", "removed", "conflict", "discarded", "given_up"}


def decide_as_0_5_0(finding, evidence):
    """Its replay had the lost version as its basis, and passed every loss."""
    version, known, head, state = finding.version, evidence.known, evidence.head, evidence.state
    intent, revision = evidence.losses[version].intent, evidence.stranded.get(version)
    case = Case(finding, evidence.losses[version], revision, head, known.end_of(version))
    replaced = lost_writes.replacement(finding, known.found_after(version, state), state, (), found=bool(revision))
    if ending := lost_writes.ended_already(case) or replaced:
        return ending
    if intent.request in map(choosing, known.discarded):
        return OVERRULED
    if not revision and (
        ending := lost_writes.with_nothing_stranded(case, unacknowledged=evidence.with_peer, state=state)
    ):
        return ending
    for older, stranded in () if revision else evidence.stranded.items():
        repeats = evidence.losses[older].intent.first_version == intent.first_version or intent.request == choosing(
            older
        )
        if repeats and older < version and all(line.state in ("open", "restored") for line in known.of_write(older)):
            revision = replace(stranded, version=version)
    swept = evidence.with_peer and head and head.last_delete > version
    without_body = DELETED if swept else GIVEN_UP if evidence.give_up else OPEN
    if not revision:
        return without_body
    contested = head and intent.request == giving_up(head.version) and head.version in evidence.whole
    origin = intent.first_version
    write = Write(revision, None, intent.request or replaying(origin), origin, (), version, tuple(evidence.losses))
    return Plan(write, intent, contested, without_body)


OLD_REPAIR = {
    "decide": decide_as_0_5_0,
    "in_turn": lambda findings, _: sorted(findings, key=lambda finding: -finding.version),
}
OLD_GUESS = {
    "is_ruled_out": lambda rows, delete: any(delete.covers < v < delete.version for v in rows.tables.revisions)
}
OLD_LOSS = {"loss_of": lambda r: Loss(Intent(r.key, r.version, body=r.body), certain=True)}
OLD_CHOICE = {"first_written": lambda _, version: version}
OLD_BUGS = {
    "a replay undid a delete": (OLD_REPAIR, SMALL),
    "a replay overwrote a newer edit": (OLD_REPAIR, SMALL),
    "an acknowledged write was dropped": (OLD_REPAIR, SMALL),
    "a guessed tombstone removed an acknowledged write": (OLD_GUESS, SMALL),
    "a resend undid a delete": (OLD_LOSS, SMALL._replace(writes=3)),
    "a lost rollback overwrote a whole file": (OLD_REPAIR, LARGE._replace(repairs=2)),
    "a choice undid a delete": (OLD_CHOICE, SMALL._replace(writes=3)),
}


@pytest.mark.parametrize("bug", OLD_BUGS)
def test_the_check_finds_each_bug_of_the_old_rules(bug):
    old, budget = OLD_BUGS[bug]
    histories = explore(budget, SimpleNamespace(**vars(RULES) | old))
    history = next((history for _, history, offence in histories if offence == bug), None)
    print(*history or (), sep="\n")
    assert history


def lists_a_replaced_put_as_a_conflict():
    """The second put saw the first, and no operator has given either up or chosen between them."""
    for world, history, _ in explore(SMALL._replace(writes=3)):
        if history[:2] == ("put #0", "put #1") and not any("keep" in step or "give-up" in step for step in history):
            conflicts = carried_by(world, (line for line in world.lines if line.state == "conflict"))
            if conflicts >= {0, 1} and not any("resend" in step for step in history):
                return True
    return False


def test_a_replaced_put_is_no_second_conflict_though_the_replay_of_its_successor_was_lost(monkeypatch):
    assert not lists_a_replaced_put_as_a_conflict()
    real = repair._kept_as_a_copy
    monkeypatch.setattr(repair, "_kept_as_a_copy", lambda *case: (end := real(*case)) and end._replace(stranded=0))
    assert lists_a_replaced_put_as_a_conflict()
