from siteswitch.protocol import readiness
from siteswitch.protocol.cases import Problem
from siteswitch.protocol.journal import SiteState, State
from siteswitch.protocol.messages.readiness import Process
from siteswitch.protocol.rollout import SITES, fix_for, quoted
from siteswitch.protocol.trust import RolledBack, Seen, Silent, Trust, Verified
from siteswitch.protocol.versions import pack

DOWN = Problem("west rows 1", "It takes no write.", "Start it.", "outage")


def test_a_blocker_makes_only_the_standby_unready_and_a_warning_neither():
    found = [Problem("a", "", ""), Problem("b", "", "", "blocker")]
    assert readiness.verdict(found, writer=True) == readiness.Verdict([], found)
    assert readiness.verdict([*found, DOWN], writer=False) == readiness.Verdict([DOWN, found[1]], found[:1])


def test_what_was_not_checked_has_not_passed_but_raises_no_alarm_about_writes():
    verdict = readiness.verdict([readiness.unchecked("east stores", "nobody answers")], writer=True)
    assert (verdict.ready, verdict.takes_writes) == (False, True)


def test_a_dead_shard_fails_its_own_processes_and_not_those_that_serve_every_cell():
    assert readiness.failing({1: [DOWN]}, own=True) == [DOWN]
    assert readiness.failing({0: [], 1: [DOWN]}, own=False) == []
    assert readiness.failing({0: [DOWN], 1: [DOWN], 2: []}, own=False) == [DOWN]


def test_a_role_blocks_a_site_only_when_too_few_of_its_nodes_are_left():
    roles = {"s0": "scribe", "s1": "scribe", "k0": "keeper", "k1": "keeper", "k2": "keeper", "r0": "relay"}

    def blocked(*dead):
        return any(each.severity == "blocker" for each in readiness.of_nodes("west", roles, dict.fromkeys(dead, "")))

    assert [blocked("s0", "k0", "r0"), blocked("s0", "s1"), blocked("k0", "k1")] == [False, True, True]


def test_only_a_verified_store_that_answers_with_its_own_mark_passes():
    def passes(state, seen):
        return not list(readiness.of_trust("west cell 0", "blobs", Trust(state, seen), 10))

    assert passes(Verified("", 50), Seen(40))
    assert not passes(Verified("", 50), Silent())
    assert not passes(Verified("", 50), Seen(0))
    assert not passes(RolledBack("", 40, 50), Seen(40))


def test_data_that_is_newer_than_the_journal_is_named_at_either_site():
    state = State("east", "s", ("east", "west"), pack(1, 1), "first", {"east": SiteState(), "west": SiteState()})
    assert [readiness.of_fence(site, 0, state, 1, site == "east") for site in state.sites] == ["", ""]
    assert all(
        "data of epoch 26, but the journal is at epoch 1" in readiness.of_fence(s, 0, state, 26, True)
        for s in state.sites
    )
    assert "has not been opened" in readiness.of_fence("east", 0, state, 1, False)


def test_many_guards_with_one_fault_make_one_sentence_and_a_dead_node_is_not_their_fault():
    guards = [Process(f"g{n}", "west", "guard", "", unreachable={"k": "old:1"}, problems=[DOWN]) for n in range(240)]
    [own], [address] = readiness.of_guards("west", guards, ()), readiness.of_processes(guards, guards[0], ())
    assert own.problem.endswith("g0, g1, g2 and 237 more.")
    assert (own.severity, address.severity) == ("outage", "blocker")
    assert not list(readiness.of_processes(guards, guards[0], ["k"]))


def test_the_same_problem_in_forty_shards_is_one_sentence_and_hides_no_other():
    silent = [Problem(f"west rows {shard}", f"10.0.0.{shard} does not answer.", "") for shard in range(40)]
    assert readiness.sentences([*silent, Problem("west blobs 7", "It is full.", "")]) == [
        "west rows 0: 10.0.0.0 does not answer. The same goes for west rows 1, west rows 2 and 37 more.",
        "west blobs 7: It is full.",
    ]
    assert len(readiness.sentences(silent[:3])) == 3


def test_a_site_that_is_listed_is_not_to_be_undone_as_one_that_is_renamed_is():
    listed = [SITES, "places.north", "places.north.rows"]
    assert "within seconds" in fix_for(quoted(listed))
    assert all("Undo" in fix_for(quoted([*listed, more])) for more in ("places.west", "slices"))
