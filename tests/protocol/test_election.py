"""Who may open an epoch, given what the keepers say."""

import pytest
from msgspec.structs import replace

from siteswitch.protocol import seats
from siteswitch.protocol.election import Candidate, Mandate, Refusal, Undecided
from siteswitch.protocol.journal import SiteState, State
from siteswitch.protocol.levels import LEVEL
from siteswitch.protocol.messages.keepers import Tip
from siteswitch.protocol.versions import pack

PLACES = {"east": ("e",), "west": ("w",), "witness": ("x",)}
LAST = pack(5, 90)
TAKEOVER, FAILOVER = Mandate(), Mandate("op")


def tips(keepers, *, attentive=True, west="member", promised=5):
    sites = {"east": SiteState(), "west": SiteState(west)}
    state = State("east", "scribe", tuple(PLACES), pack(5, 10), "takeover", sites)
    return {keeper: Tip("voting", promised, 0, LAST, LAST, 0, 0, state, 0, attentive) for keeper in keepers}


def stand(site, mandate, answers):
    return Candidate(PLACES, ("east", "west"), "east", site, mandate).stand(answers)


@pytest.mark.parametrize(
    ("site", "mandate", "answers", "epoch"),
    [
        ("east", TAKEOVER, tips("ex"), 7),
        ("east", TAKEOVER, tips("ew", attentive=False), 7),
        ("west", FAILOVER, tips("wx"), 7),
        ("west", Mandate("op", ("east",)), tips("wx", attentive=False), 7502),
        ("west", Mandate("op", ("east", "witness")), tips("w", attentive=False), 5502),
        ("west", Mandate("op", ("east", "witness")), tips("w"), 1502),
        ("east", Mandate("op", ("west", "witness")), tips("e"), 1002),
    ],
)
def test_an_epoch_leaps_exactly_when_something_may_be_unknown(site, mandate, answers, epoch):
    ballot = stand(site, mandate, answers)
    assert (ballot.epoch(0), bool(ballot.doubt)) == (epoch, epoch > 1000)


@pytest.mark.parametrize(
    ("site", "mandate", "answers", "error"),
    [
        ("west", TAKEOVER, tips("ewx"), Refusal),
        ("west", Mandate("op", expect_epoch=3), tips("wx"), Refusal),
        ("west", FAILOVER, tips("wx", attentive=False), Refusal),
        ("west", FAILOVER, tips("w"), Undecided),
        ("west", Mandate("op", ("east",)), tips("w"), Undecided),
        ("east", TAKEOVER, tips("e"), Undecided),
        ("east", TAKEOVER, tips("ex", promised=1502), Undecided),
        ("east", TAKEOVER, tips("ex", attentive=False), Undecided),
        ("east", TAKEOVER, tips("ex", attentive=False, west="fenced"), Undecided),
        ("east", TAKEOVER, tips("ex", attentive=False, west="abandoned"), Undecided),
    ],
)
def test_no_promise_is_asked_for_without_the_right_to_it(site, mandate, answers, error):
    with pytest.raises(error):
        stand(site, mandate, answers)


def test_a_keeper_that_rebooted_while_the_other_site_was_silent_makes_no_report_complete():
    answers = tips("x") | {"w": replace(tips("w", attentive=False)["w"], health="checking")}
    with pytest.raises(Undecided, match="--confirm-down east"):
        stand("west", FAILOVER, answers)
    assert "too few places answered" in stand("west", Mandate("op", ("east",)), answers).doubt
    assert not stand("west", FAILOVER, answers | tips("e")).doubt


@pytest.mark.parametrize(("epoch", "promised"), [(499, 501), (499, 505), (999, 1003)])
def test_an_unfinished_election_is_not_taken_for_a_forced_one(epoch, promised):
    answers = tips("wx", promised=promised)
    answers = {k: replace(tip, state=replace(tip.state, opened=pack(epoch, 10))) for k, tip in answers.items()}
    ballot = stand("west", FAILOVER, answers)
    assert (ballot.epoch(0), ballot.doubt) == (promised + 2, "")


def test_a_failover_needs_the_promise_of_its_own_keeper_and_fences_the_other_site():
    ballot = stand("west", FAILOVER, tips("ewx"))
    promises = {keeper: (True, replace(tip, promised=7)) for keeper, tip in tips("ewx").items()}
    assert not ballot.is_won(promises | {"w": (False, promises["w"][1])})
    tip, before = ballot.count(promises)
    state = ballot.opening_state(before, "new", 7, tip.last, tip.last)
    assert (state.writer, state.opened, state.sites["east"].standing) == ("west", pack(7, 91), "fenced")
    assert not state.voids


def test_a_site_that_missed_its_replacement_and_its_successor_never_go_on_alone_in_one_epoch():
    roster, listed = PLACES | {"north": ("n",)}, seats.Listed(("east", "west", "north"), ("witness",))
    tip = tips("w", attentive=False)["w"]
    before = replace(tip.state, level=LEVEL)
    before = seats.invited(before, seats.seating(before, listed), "north", is_site=True, mbit=0)
    shared = seats.shared(before, "west", LAST - 2)
    after = seats.handed_over(shared, seats.seating(shared, listed), LAST - 1)

    def epoch(site, state):
        mandate = Mandate("op", tuple(place for place in roster if place != site))
        return (
            Candidate(roster, listed.sites, "east", site, mandate).stand({site[0]: replace(tip, state=state)}).epoch(0)
        )

    assert abs(epoch("west", before) - epoch("north", after)) > 200
