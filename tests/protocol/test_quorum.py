"""The facts about quorums on which everything else rests, checked against brute force."""

from itertools import product

from hypothesis import given, settings
from hypothesis import strategies as st

from siteswitch.protocol import quorum

seeded = settings(derandomize=True, deadline=None, max_examples=300)
layouts = st.lists(st.integers(1, 3), min_size=2, max_size=3).map(
    lambda sizes: {place: tuple(f"{place}{n}" for n in range(size)) for place, size in zip("ewx", sizes, strict=False)}
)
epochs = st.lists(st.integers(0, 5000), min_size=1)


def keepers(places):
    return [name for names in places.values() for name in names]


def quorums(places):
    names = keepers(places)
    subsets = ({n for n, kept in zip(names, mask, strict=True) if kept} for mask in product((0, 1), repeat=len(names)))
    return [subset for subset in subsets if quorum.is_quorum(places, tuple(places), subset)]


@seeded
@given(layouts)
def test_any_two_quorums_share_a_keeper(places):
    assert all(a & b for a, b in product(quorums(places), repeat=2))


@seeded
@given(layouts)
def test_a_quorum_outlives_any_one_place_only_with_a_witness(places):
    for lost in places.values():
        assert quorum.is_quorum(places, tuple(places), set(keepers(places)) - set(lost)) == (len(places) == 3)
        assert not quorum.is_quorum(places, tuple(places), lost)


@seeded
@given(layouts, st.booleans(), st.data())
def test_the_safe_version_is_the_highest_that_a_quorum_holds(places, alone, data):
    voters = ("e",) if alone else tuple(places)
    held = data.draw(st.dictionaries(st.sampled_from(keepers(places)), st.integers(2**62, 2**62 + 5)))
    reached = [v for v in held.values() if quorum.is_quorum(places, voters, {k for k in held if held[k] >= v})]
    assert quorum.safe_version(places, voters, held) == max(reached, default=0)


@seeded
@given(layouts, st.data())
def test_those_who_vouch_for_a_keeper_were_in_every_quorum_that_needed_it(places, data):
    keeper = data.draw(st.sampled_from(keepers(places)))
    witnesses = data.draw(st.sets(st.sampled_from(keepers(places)))) - {keeper}
    needing = [q for q in quorums(places) if not quorum.is_quorum(places, tuple(places), q - {keeper})]
    if quorum.vouch_for(places, keeper, witnesses):
        assert all(members & witnesses for members in needing)
    assert quorum.vouch_for(places, keeper, set(keepers(places)) - {keeper})


@seeded
@given(epochs)
def test_an_election_is_promised_once_and_never_takes_the_number_of_a_handoff(promised):
    epoch = quorum.next_epoch(promised)
    assert all(quorum.may_promise(old, epoch) for old in promised)
    assert not quorum.may_promise(epoch, epoch)
    assert not quorum.may_promise(epoch, epoch + 1)


@seeded
@given(epochs, epochs)
def test_two_sites_that_go_on_alone_never_pick_the_same_epoch(east, west):
    assert quorum.blind_epoch(east, 0) != quorum.blind_epoch(west, 1)
    assert quorum.blind_epoch(east, 0, was_stopped=True) != quorum.blind_epoch(west, 1)
    assert quorum.blind_epoch(east, 0, was_stopped=True) > quorum.blind_epoch([max(east) + 400], 1)
    assert quorum.may_promise(max(east), quorum.blind_epoch(east, 0))
    assert quorum.may_follow_blind(quorum.blind_epoch(east, 0), max(east) + 300)
