"""What `Rows` promises. It needs the fixture `rows`."""

import pytest

from siteswitch.protocol.findings import End
from siteswitch.protocol.journal import LANES, UNCONFIRMED, Intent, Loss
from siteswitch.protocol.keys import BARRED, Body, Condition, Head, Link, Result, Revision, Verdict, Write
from siteswitch.protocol.requests import replaying
from siteswitch.protocol.trust import RolledBack, Verified
from siteswitch.protocol.versions import pack
from siteswitch.stores.base import Extent, Floors, Garbage

A, B, C = ("page", "a"), ("page", "b\0'\"\\é"), ("media", "c")
BODY = Body("content", 3, b"d" * 32)
NO_FLOORS = Floors(0, 0)


def v(sequence, epoch=1):
    return pack(epoch, sequence)


def revision(key, sequence, **fields):
    return Revision(key, v(sequence), data=b"text %d" % sequence, body=BODY, **fields)


def tombstone(key, sequence):
    return Revision(key, v(sequence), deleted=True)


def loss(key, sequence, request=None):
    return Loss(Intent(key, v(sequence), body=BODY, request=request), certain=True)


def body_of(key, sequence):
    return Garbage("content", (key, v(sequence)))


async def commit(rows, what, condition=None, request=None, origin=0, **fields):
    [verdict] = await rows.commit([Write(what, condition, request, origin, **fields)], NO_FLOORS)
    return verdict


async def head(rows, key):
    return (await rows.heads([key]))[1].get(key)


async def versions(rows, key):
    return [found.version for found in await rows.history(key)]


@pytest.fixture
async def writer(rows):
    assert await rows.fence(1, writable=True)
    return rows


async def test_a_new_shard_is_fenced_and_unmarked_and_installing_again_keeps_its_state(rows):
    assert await rows.marks() == {lane: [0, 0] for lane in LANES}
    assert (await commit(rows, Revision(A, pack(0, 1)))).result == Result.FENCED
    await rows.advance("rows", 0, 0, v(1))
    await rows.install(2)
    assert (await rows.marks())["rows"] == [v(1), 0]


async def test_the_fence_only_moves_forward(writer):
    assert await writer.fence(1, writable=True)
    assert (await commit(writer, Revision(A, v(1, epoch=2)))).result == Result.FENCED
    assert await writer.fence(1, writable=False)
    assert not await writer.fence(1, writable=True)
    assert (await commit(writer, revision(A, 2))).result == Result.FENCED
    assert await writer.fence(3, writable=True)
    assert not await writer.fence(2, writable=False)
    assert (await commit(writer, Revision(A, v(3, epoch=3)))).committed


async def test_a_revision_reads_back_whole(writer):
    written = revision(B, 1, links=(Link(C, v(9)), Link(B, 0)), conditional=True)
    assert await commit(writer, written) == Verdict(Result.CREATED, 0)
    assert await writer.heads([A, B]) == (NO_FLOORS, {B: Head(B, v(1), False, 0, BODY, written.links)})
    assert await writer.revisions([v(1), v(2)]) == await writer.history(B) == [written]


async def test_a_revision_is_sized_without_being_read(writer):
    await commit(writer, Revision(A, v(1), data=bytes(100_000)))
    sizes = await writer.sizes([v(1), v(2)])
    assert list(sizes) == [v(1)]
    assert 100_000 <= sizes[v(1)] < 101_000
    assert await writer.sizes([]) == {}


@pytest.mark.parametrize("patient", [True, False])
async def test_a_batch_is_judged_in_version_order_and_answered_in_the_order_given(writer, patient):
    writes = [Write(revision(A, 3)), Write(tombstone(A, 2)), Write(revision(A, 1))]
    assert await writer.commit(writes, NO_FLOORS, patient=patient) == [
        Verdict(Result.CREATED, v(2)),
        Verdict(Result.REPLACED, v(1)),
        Verdict(Result.CREATED, 0),
    ]
    assert await head(writer, A) == Head(A, v(3), False, v(2), BODY, ())


async def test_a_shard_below_the_floors_refuses(writer):
    write, floors = Write(revision(A, 9)), Floors(v(2), v(1))
    await writer.advance("tombstones", None, 0, v(2))
    await writer.advance("rows", 0, 0, v(1))
    assert (await writer.preview(write, floors)).result == Result.FENCED
    assert (await writer.commit([write], floors))[0].result == Result.FENCED
    await writer.advance("rows", 1, 0, v(5))
    assert (await writer.heads([]))[0] == floors
    assert (await writer.commit([write], floors))[0].committed


async def test_repeating_a_commit_is_never_refused(writer):
    await commit(writer, revision(A, 1), Condition(exists=False), b"request")
    await writer.fence(1, writable=False)
    assert (await commit(writer, revision(A, 1), Condition(exists=False), b"request")).committed


async def test_stranding_forgets_only_the_request_of_that_very_write(writer):
    await commit(writer, revision(A, 5), request=b"resent")
    await writer.strand([loss(A, 1, b"resent")])
    assert await writer.requests(b"", 10) == [(b"resent", v(5), v(5))]


async def test_settling_blocks_a_late_commit(writer):
    await commit(writer, revision(A, 1))
    assert await writer.settle([v(1), v(2)]) == await writer.settle([v(1), v(2)]) == {v(1)}
    assert (await commit(writer, revision(A, 2))).result == Result.FENCED


async def test_a_request_is_barred_only_if_no_try_of_it_has_committed_or_is_lost(writer):
    async def bar(key, request):
        return await commit(writer, revision(key, 99), Condition(one_of=()), request, BARRED)

    await commit(writer, revision(A, 1), request=b"committed")
    await writer.strand([loss(B, 2, b"lost")])
    assert await bar(A, b"committed") == Verdict(Result.DUPLICATE, v(1))
    assert (await bar(B, b"lost")).result == Result.CONDITION_FAILED
    assert await bar(C, b"late") == await bar(C, b"late") == Verdict(Result.DUPLICATE, BARRED)
    assert await commit(writer, revision(C, 3), request=b"late") == Verdict(Result.DUPLICATE, BARRED)
    assert await writer.requests(b"", 10) == [(b"committed", v(1), v(1)), (b"late", BARRED, BARRED)]
    await writer.apply([Intent(A, BARRED, request=b"committed")])
    assert await bar(A, b"committed") == Verdict(Result.DUPLICATE, v(1))


async def test_a_request_commits_once_and_is_answered_with_its_origin(writer):
    await commit(writer, revision(A, 1), request=b"one")
    await commit(writer, revision(B, 7), request=b"replayed", origin=v(2))
    assert await commit(writer, revision(A, 8), request=b"one") == Verdict(Result.DUPLICATE, v(1))
    assert await commit(writer, revision(B, 9), request=b"replayed") == Verdict(Result.DUPLICATE, v(2))
    both = [Write(revision(C, 10), request=b"two"), Write(revision(C, 11), request=b"two")]
    assert (await writer.commit(both, NO_FLOORS))[1] == Verdict(Result.DUPLICATE, v(10))


@pytest.mark.parametrize(
    ("key", "condition", "holds"),
    [
        (A, Condition(exists=True), True),
        (A, Condition(exists=False), False),
        (B, Condition(exists=False), True),
        (C, Condition(exists=True), False),
        (A, Condition(one_of=(v(7), v(1))), True),
        (A, Condition(one_of=()), False),
        (B, Condition(one_of=(v(2),)), False),
        (B, Condition(below=v(2)), False),
        (B, Condition(below=v(3)), True),
        (C, Condition(below=v(1)), True),
        (A, Condition(exists=True, below=v(1)), False),
    ],
)
async def test_conditions(writer, key, condition, holds):
    await writer.copy_in([revision(A, 1), tombstone(B, 2)])
    write = Write(revision(key, 9, conditional=True), condition)
    preview = await writer.preview(write, NO_FLOORS)
    assert await writer.commit([write], NO_FLOORS) == [preview]
    assert preview.committed if holds else preview.result == Result.CONDITION_FAILED


async def test_deleting_nothing_is_not_found_unless_a_loss_hides_the_key_or_it_is_a_repair(writer):
    assert (await commit(writer, tombstone(A, 1))).result == Result.NOT_FOUND
    await writer.strand([loss(A, 2)])
    assert (await commit(writer, tombstone(A, 3))).result == Result.REPLACED
    assert await commit(writer, tombstone(A, 4)) == Verdict(Result.NOT_FOUND, v(3))
    assert (await commit(writer, tombstone(B, 5), Condition(below=v(5)))).committed


async def test_only_unconditional_writes_may_commit_under_one_another(writer):
    await commit(writer, revision(A, 5))
    assert await commit(writer, revision(A, 3)) == Verdict(Result.REPLACED, v(5))
    late = await commit(writer, revision(A, 4, conditional=True), Condition(exists=True))
    await commit(writer, revision(A, 7, conditional=True), Condition(exists=True))
    await commit(writer, revision(A, 8))
    assert late.result == (await commit(writer, revision(A, 6))).result == Result.OVERTAKEN
    assert await versions(writer, A) == [v(8), v(7), v(5), v(3)]


async def test_a_lost_request_may_be_resent_only_while_nothing_has_followed_it(writer):
    await commit(writer, revision(A, 1), request=b"a")
    await writer.strand([loss(A, 1, b"a"), loss(B, 2, b"b"), loss(C, 3, b"c"), loss(C, 4, b"later")])
    await commit(writer, revision(B, 5))
    assert (await commit(writer, revision(A, 6), request=b"a")).result == Result.CREATED
    assert (await commit(writer, revision(B, 7), request=b"b")).result == Result.CONDITION_FAILED
    assert (await commit(writer, revision(C, 8), request=b"c")).result == Result.CONDITION_FAILED
    assert (await commit(writer, revision(C, 9), request=b"c", origin=v(3), basis=v(3), waived=(v(4),))).committed


async def test_a_request_that_was_lost_twice_is_judged_from_its_first_try(writer):
    await writer.copy_in([tombstone(B, 5)])
    tries = [(A, 1, b"a"), (B, 2, b"b"), (C, 3, b"c"), (A, 7, b"a"), (B, 8, b"b"), (C, 9, b"c")]
    await writer.strand([*(loss(*one) for one in tries), loss(C, 6)])
    assert (await commit(writer, revision(A, 10), request=b"a")).result == Result.CREATED
    assert (await commit(writer, revision(B, 11), request=b"b")).result == Result.CONDITION_FAILED
    assert (await commit(writer, revision(C, 12), request=b"c")).result == Result.CONDITION_FAILED


LATER_WRITES = {
    "an edit": lambda rows: rows.copy_in([revision(A, 4)]),
    "a delete": lambda rows: rows.copy_in([tombstone(A, 4)]),
    "a lost edit": lambda rows: rows.strand([loss(A, 4)]),
    "an edit that may be lost": lambda rows: rows.strand([Loss(Intent(A, v(4), request=b"other"), certain=False)]),
}


@pytest.mark.parametrize("later", LATER_WRITES)
@pytest.mark.parametrize("request_", [None, b"own"])
@pytest.mark.parametrize("what", [revision, tombstone])
async def test_a_write_crosses_nothing_above_its_basis_that_it_has_not_waived(writer, later, request_, what):
    await writer.copy_in([revision(A, 2), revision(A, 5)])
    await LATER_WRITES[later](writer)
    refused = await commit(writer, what(A, 8), request=request_, basis=v(2), waived=(v(5),))
    assert refused == Verdict(Result.CONDITION_FAILED, v(5))
    assert (await commit(writer, what(A, 9), request=request_, basis=v(2), waived=(v(4), v(5)))).committed


async def test_a_commit_says_whether_it_was_the_resend_of_a_lost_write(writer):
    await writer.strand([Loss(Intent(A, v(1), request=b"lost"), certain=False)])
    assert await commit(writer, revision(A, 2), request=b"lost") == Verdict(Result.CREATED, 0, resent=True)
    assert await commit(writer, revision(A, 3), request=b"new") == Verdict(Result.REPLACED, v(2))


@pytest.mark.parametrize("reason", [None, "uncommitted"])
async def test_a_try_that_is_known_never_to_have_committed_gives_its_resend_no_basis(writer, reason):
    await writer.strand([Loss(Intent(A, v(1), request=b"lost"), certain=False)])
    await writer.release([end := End(v(1), "removed", "in any words", reason)])
    assert await writer.ends([v(1)]) == [end]
    await commit(writer, revision(A, 2), request=b"lost")
    assert [one.basis for one in await writer.history(A, data=False)] == [0 if reason else v(1)]


@pytest.mark.parametrize("sent", [None, b"sent"])
async def test_a_replay_passes_its_own_write_and_that_ones_lost_replays(writer, sent):
    request = sent or replaying(v(3))
    await writer.strand([loss(A, 3, sent), loss(A, 5, request)])
    assert (await commit(writer, revision(A, 7), request=request, origin=v(3), basis=v(1))).committed


async def test_no_write_slips_in_beneath_one_that_has_a_basis(writer):
    await commit(writer, revision(A, 7), basis=v(1))
    assert (await commit(writer, revision(A, 6))).result == Result.OVERTAKEN


@pytest.mark.parametrize("how", ["by name", "by a void range", "as it arrives"])
async def test_a_loss_keeps_the_request_and_the_basis_of_its_revision(writer, how):
    lineage = {"request": b"sent", "origin": v(3), "basis": v(2)}
    stored = revision(A, 5, conditional=True, **lineage)
    if how != "as it arrives":
        await commit(writer, revision(A, 5), **lineage)
        assert await writer.history(A) == await writer.revisions([v(5)]) == [stored]
    await (writer.strand([loss(A, 5)]) if how == "by name" else writer.void(v(4), v(6)))
    await writer.copy_in([stored])
    assert await writer.lost([v(5)]) == [Loss(Intent(A, v(5), body=BODY, **lineage), certain=True)]
    assert await writer.stranded([A]) == [stored]


async def test_copies_keep_their_requests_and_bases(rows):
    copies = [revision(A, n, request=b"%d" % n, origin=v(2), basis=v(1)) for n in range(12, 2, -1)]
    await rows.copy_in(copies)
    assert await rows.history(A) == copies


async def test_a_loss_whose_revision_has_no_request_gets_the_one_that_is_remembered(rows):
    await rows.copy_in([revision(A, 2)])
    await rows.apply([Intent(A, v(2), request=b"sent")])
    await rows.strand([loss(A, 2)])
    assert await rows.lost([v(2)]) == [loss(A, 2, b"sent")]


async def test_a_resend_is_stored_with_its_first_try_as_its_basis(writer):
    await writer.strand([loss(A, 2, b"sent")])
    await commit(writer, revision(A, 5), request=b"sent")
    assert [one.basis for one in await writer.history(A, data=False)] == [v(2)]


@pytest.mark.parametrize("later", LATER_WRITES)
async def test_only_a_commit_between_its_basis_and_its_version_rules_a_delete_out(rows, later):
    await LATER_WRITES[later](rows)
    deletes = [Intent(A, v(n), deleted=True, basis=v(basis)) for basis, n in [(1, 3), (1, 5), (4, 6)]]
    assert await rows.ruled_out(deletes) == (set() if "may be" in later else {v(5)})
    await rows.void(v(3), v(5))
    assert await rows.ruled_out(deletes) == await rows.ruled_out([]) == set()


async def test_copies_arrive_in_any_order_and_any_number_of_times_past_the_fence(rows):
    await rows.copy_in([revision(A, 3), revision(A, 1), revision(A, 3)])
    await rows.copy_in([tombstone(A, 2), revision(A, 1)])
    assert await versions(rows, A) == [v(3), v(2), v(1)]
    assert await head(rows, A) == Head(A, v(3), False, v(2), BODY, ())


async def test_the_versions_of_many_keys_come_at_once_as_far_as_they_are_asked_for(rows):
    await rows.copy_in([revision(A, 1), revision(B, 2), tombstone(A, 3), revision(B, 4)])
    assert await rows.versions_of([A, B, A], v(3)) == [v(3), v(2), v(1)]
    assert await rows.versions_of([B], v(9)) == [v(4), v(2)]
    assert await rows.versions_of([B], v(1)) == await rows.versions_of([], v(4)) == []


async def test_a_write_overwrites_only_a_revision_that_is_no_tombstone(writer):
    await writer.copy_in([revision(B, 2), tombstone(B, 4), revision(B, 6)])
    assert await writer.overwrites([(A, v(9)), *((B, v(n)) for n in range(1, 8))]) == {v(3), v(4), v(7)}
    assert await writer.overwrites([]) == set()


async def test_applying_adds_tombstones_and_requests_but_not_those_of_losses(writer):
    await writer.strand([loss(C, 4, b"lost")])
    intents = [Intent(A, v(2), deleted=True), Intent(B, v(3), request=b"b"), Intent(C, v(4), request=b"lost")]
    await writer.apply(intents)
    await writer.apply(intents)
    assert (await writer.heads([A, B, C]))[1] == {A: Head(A, v(2), True, v(2), None, ())}
    assert await writer.holds([(A, v(1)), (A, v(2)), (A, v(5)), (B, v(3))]) == {v(1)}
    await writer.copy_in([tombstone(A, 2)])
    await writer.apply(intents)
    assert await writer.holds([(A, v(2))]) == {v(2)}
    assert await writer.requests(b"", 10) == [(b"b", v(3), v(3))]
    assert await writer.requests(b"b", 10) == []
    assert await commit(writer, revision(B, 6), request=b"b") == Verdict(Result.DUPLICATE, v(3))
    assert (await commit(writer, revision(C, 7), request=b"lost")).committed


async def test_a_tombstone_that_was_applied_or_copied_does_not_pass_for_its_own_late_commit(writer):
    await writer.copy_in([revision(A, 1), revision(B, 2), revision(C, 3), tombstone(B, 5)])
    await writer.apply([Intent(A, v(4), deleted=True)])
    assert (await commit(writer, tombstone(A, 4))).result == Result.FENCED
    assert (await commit(writer, tombstone(B, 5))).result == Result.FENCED
    assert (await commit(writer, tombstone(C, 6))).committed
    await writer.apply([Intent(C, v(6), deleted=True)])
    assert (await commit(writer, tombstone(C, 6))).committed


async def test_stranding_undoes_a_revision_whenever_it_arrives(writer):
    await writer.copy_in([revision(A, 1), revision(A, 2), revision(B, 3)])
    losses = [loss(A, 2), loss(B, 3), loss(A, 4), loss(A, 5)]
    await writer.strand(losses)
    await writer.strand(losses)
    await writer.copy_in([revision(A, 2), revision(A, 4)])
    assert (await commit(writer, revision(A, 5))).result == Result.FENCED
    assert (await writer.heads([A, B]))[1] == {A: Head(A, v(1), False, 0, BODY, ())}
    assert set(await writer.stranded([A])) == {revision(A, 2), revision(A, 4)}
    assert await writer.holds([(A, v(2)), (A, v(5))]) == {v(2), v(5)}
    assert await writer.settle([v(2)]) == set()
    assert await writer.losses(v(2), 2) == losses[1:3]
    assert await writer.lost([v(1), v(3)]) == [losses[1]]


async def test_stranding_a_tombstone_uncovers_the_revision_below(rows):
    await rows.copy_in([revision(A, 1), tombstone(A, 2)])
    await rows.strand([Loss(Intent(A, v(2), deleted=True), certain=False)])
    assert await head(rows, A) == Head(A, v(1), False, 0, BODY, ())


async def test_a_void_range_is_lost_now_and_later(rows):
    await rows.copy_in([revision(A, 1), revision(A, 2)])
    await rows.void(v(1), v(4))
    await rows.copy_in([revision(B, 3), revision(B, 4)])
    assert (await versions(rows, A), await versions(rows, B)) == ([v(1)], [v(4)])
    assert await rows.voids() == [(v(1), v(4))]
    assert await rows.losses(0, 10) == [loss(A, 2), loss(B, 3)]
    assert set(await rows.stranded([A, B])) == {revision(A, 2), revision(B, 3)}


async def test_a_voided_write_keeps_its_request(rows):
    await rows.copy_in([revision(A, 2)])
    await rows.apply([Intent(A, v(2), request=b"sent")])
    await rows.void(v(1), v(4))
    assert [(one.intent.request, one.intent.origin) for one in await rows.lost([v(2)])] == [(b"sent", 0)]
    assert await rows.remembered([b"sent"]) == {}


async def test_a_replays_request_is_remembered_with_the_replays_own_version(writer):
    await commit(writer, revision(A, 5), request=b"sent", origin=v(2))
    assert await writer.remembered([b"sent", b"other"]) == {b"sent": v(5)}


async def test_a_voided_write_that_came_without_its_request_is_given_it_later(writer):
    await writer.copy_in([revision(A, 2), revision(A, 5)])
    await writer.void(v(1), v(4))
    await writer.strand([loss(A, 2, b"sent")])
    await writer.strand([loss(A, 2)])
    assert await writer.lost([v(2)]) == [loss(A, 2, b"sent")]
    assert (await commit(writer, revision(A, 6), request=b"sent")).result == Result.CONDITION_FAILED


async def test_a_keys_newest_lost_put_is_known_until_it_is_released(rows):
    await rows.strand([loss(A, 1), loss(A, 2), Loss(Intent(A, v(3), deleted=True), certain=True)])
    assert await rows.newest_losses([A, B]) == {A: v(2)}
    await rows.release([End(v(2), "removed")])
    assert (await rows.newest_losses([A]), await rows.newest_losses([B])) == ({A: v(1)}, {})


async def test_a_keys_losses_are_known_even_once_they_are_released(rows):
    await rows.strand([loss(A, 1), loss(A, 3, b"sent"), loss(A, 2), loss(B, 4)])
    await rows.release([End(v(2), "removed")])
    assert await rows.losses_above([(A, v(1))]) == [loss(A, 2), loss(A, 3, b"sent")]
    assert await rows.losses_above([(B, 0), (A, v(2))]) == [loss(A, 3, b"sent"), loss(B, 4)]
    assert await rows.losses_above([]) == []
    assert await rows.losses_above([(B, 0), (A, 0)], 2) == [loss(A, 2), loss(A, 3, b"sent"), loss(B, 4)]


async def test_a_void_range_spares_deletes(rows):
    await rows.copy_in([revision(A, 1), revision(B, 2), tombstone(A, 3)])
    await rows.void(v(2), v(5))
    await rows.copy_in([tombstone(B, 4)])
    assert await rows.losses(0, 10) == []
    assert (max(await versions(rows, A)), max(await versions(rows, B))) == (v(3), v(4))


async def test_releasing_drops_a_stranded_write_now_or_later_and_discards_its_body(rows):
    await rows.strand([loss(A, 1), loss(A, 2), loss(A, 3)])
    await rows.copy_in([revision(A, 1), revision(A, 3)])
    ends = [End(v(1), "restored", "it was replayed"), End(v(2), "given_up")]
    await rows.release([*ends, End(v(9), "removed")])
    await rows.release([End(v(1), "discarded")])
    assert await rows.ends([v(9), v(3), v(2), v(1)]) == ends
    await rows.copy_in([revision(A, 2)])
    assert (await rows.history(A), await rows.stranded([A])) == ([], [revision(A, 3)])
    assert await rows.losses(0, 10, unreleased=True) == [loss(A, 3)]
    assert len(await rows.losses(0, 10)) == 3
    assert set(await rows.garbage("content", 10)) == {body_of(A, 1), body_of(A, 2)}


async def test_a_history_may_leave_out_the_data(rows):
    await rows.copy_in(stored := [tombstone(A, 2), Revision(A, v(1), data=b"text", body=BODY)])
    assert await rows.history(A) == stored
    assert await rows.history(A, data=False) == [stored[0], Revision(A, v(1), body=BODY)]


async def test_marks_rise_only_from_where_the_caller_thinks_they_are(rows):
    assert await rows.advance("blobs", 1, 0, v(5))
    assert await rows.advance("blobs", 1, v(1), v(2))
    assert not await rows.advance("blobs", 0, v(1), v(9))
    assert (await rows.marks())["blobs"] == [0, v(5)]
    assert await rows.advance("blobs", None, 0, v(3))
    await rows.rewind("blobs", v(4))
    assert await rows.marks() == {lane: [0, 0] for lane in LANES} | {"blobs": [v(3), v(4)]}


async def test_work_that_began_before_a_store_was_rewound_cannot_raise_its_mark(rows):
    before = await rows.record()
    assert before.admitted
    assert await rows.advance("blobs", None, 0, v(4), before.incarnation("blobs"))
    await rows.rewind("blobs", v(4), owed=v(6))
    await rows.rewind("blobs", v(4))
    assert not await rows.advance("blobs", None, v(4), v(7), before.incarnation("blobs"))
    assert await rows.advance("content", None, 0, v(7), before.incarnation("content"))
    after = await rows.record()
    assert after.state("blobs", v(1)) == RolledBack(after.incarnation("blobs"), through=v(4), owed=v(6))
    assert await rows.advance("blobs", None, v(4), v(6), after.incarnation("blobs"))
    assert (await rows.record()).state("blobs", v(1)) == Verified(after.incarnation("blobs"), v(6))


async def test_a_shard_reaches_no_floor_while_it_owes_rows_and_then_shows_its_incarnation(rows):
    for lane in ("tombstones", "rows"):
        await rows.advance(lane, None, 0, v(2))
    life = (await rows.record()).life
    await rows.admit(life + " earlier", v(9), v(9))
    assert (await rows.heads([]))[0] == Floors(v(2), v(2))
    await rows.admit(life, v(3), 0)
    assert (await rows.heads([]))[0] == Floors(v(2), v(3))
    await rows.admit(life, v(1), v(4))
    await rows.advance("rows", None, 0, v(5))
    assert (await rows.heads([]))[0] == Floors(0, 0)
    await rows.advance("tombstones", None, 0, v(4))
    assert (await rows.heads([]))[0] == Floors(v(4), v(5))
    assert (await rows.record()).incarnations["rows"] == v(3)


async def test_retiring_removes_what_is_deleted_or_superseded_and_no_more(rows):
    await rows.copy_in([*(revision(A, n) for n in range(1, 6)), revision(B, 6), tombstone(B, 7)])
    assert await rows.retire(v(6), v(2), keep=2, limit=100) == 0
    assert await rows.retire(v(7), v(4), keep=2, limit=100) == 3
    assert (await versions(rows, A), await versions(rows, B)) == ([v(5), v(4), v(3)], [v(7)])
    assert body_of(B, 6) in await rows.garbage("content", 10)


async def test_a_key_s_last_delete_outlasts_a_later_one_that_is_undone(rows):
    await rows.copy_in([tombstone(A, 1), revision(A, 2), revision(A, 3), tombstone(A, 4)])
    await rows.retire(v(3), v(3), keep=1, limit=100)
    await rows.strand([Loss(Intent(A, v(4), deleted=True), certain=False)])
    assert await head(rows, A) == Head(A, v(3), False, v(1), BODY, ())


async def test_a_revision_that_arrives_late_under_a_tombstone_is_retired_too(rows):
    await rows.copy_in([tombstone(A, 2)])
    await rows.retire(v(9), v(9), keep=3, limit=100)
    await rows.copy_in([revision(A, 1)])
    await rows.retire(v(9), v(9), keep=3, limit=100)
    assert await versions(rows, A) == [v(2)]


async def test_a_spared_key_keeps_its_superseded_revisions_for_as_long_as_it_is_spared(rows):
    await rows.copy_in([revision(A, 1), tombstone(A, 2), revision(A, 3), revision(A, 4)])
    await rows.copy_in([revision(B, 5), revision(B, 6)])
    await rows.retire(v(9), v(9), keep=1, limit=100, spared=[A])
    assert (sorted(await versions(rows, A)), await versions(rows, B)) == ([v(2), v(3), v(4)], [v(6)])
    await rows.retire(v(9), v(9), keep=1, limit=100)
    assert sorted(await versions(rows, A)) == [v(2), v(4)]


async def test_the_last_delete_outlives_any_number_of_later_revisions(rows):
    await rows.copy_in([tombstone(A, 2), revision(A, 3), revision(A, 4)])
    await rows.retire(v(9), v(9), keep=1, limit=100)
    assert (await head(rows, A)).last_delete == v(2)
    assert await rows.holds([(A, v(1))]) == {v(1)}


async def test_garbage_never_names_a_live_or_stranded_body(rows):
    await rows.copy_in([revision(A, 1), revision(A, 2)])
    await rows.strand([loss(A, 2)])
    await rows.discard([body_of(A, 1), body_of(A, 2), body_of(A, 3), body_of(A, 3)])
    assert await rows.garbage("content", 10) == [body_of(A, 3)]
    assert await rows.garbage("blobs", 10) == []
    await rows.swept([body_of(A, 3)])
    assert await rows.garbage("content", 10) == []


async def test_scanning_follows_byte_order_and_includes_tombstones(rows):
    keys = [C, ("page", "Z"), A, ("page", "a\0"), B, ("page", "é")]
    await rows.copy_in([tombstone(key, n) for n, key in enumerate(reversed(keys), 1)])
    assert [found.key for found in await rows.scan(None, 3) + await rows.scan(keys[2], 10)] == keys


async def test_undone_writes_are_listed_in_pages_and_bar_no_revision(rows):
    for versions in ([3, 1], [2, 3], []):
        await rows.note_undone(versions)
    assert [await rows.list_undone(0, 2), await rows.list_undone(2, 2)] == [[1, 2], [3]]
    await rows.copy_in([Revision(("page", "a"), 2, deleted=True)])
    assert list(await rows.sizes([2])) == [2]


async def test_only_the_loss_of_an_undone_delete_can_be_lifted(rows):
    written = [tombstone(A, 1), tombstone(B, 2), revision(C, 3)]
    numbers = [one.version for one in written]
    await rows.strand([Loss(Intent(one.key, one.version, one.deleted), certain=False) for one in written])
    await rows.release([End(version, "removed") for version in numbers])
    await rows.note_undone([v(1), v(3)])
    await rows.lift_undone(numbers)
    await rows.copy_in(written)
    assert list(await rows.sizes(numbers)) == [v(1)]
    assert [end.version for end in await rows.ends(numbers)] == [v(2), v(3)]


async def test_a_stamp_is_kept_until_it_is_replaced_or_removed(rows):
    for records in ({1: b"a", 2: b"b", 3: b"c"}, {1: b"new", 2: None, 4: None}, {}):
        await rows.set_stamps(records)
    assert await rows.stamps([1, 2, 3, 4]) == {1: b"new", 3: b"c"}


async def test_outlines_go_through_the_heads_a_page_at_a_time_and_have_their_bodies_stamps(rows):
    a, b, c, d, e = keys = [("page", name) for name in "abcde"]
    await rows.copy_in([revision(a, 1), revision(b, 2, links=(Link(a, v(1)),)), revision(c, 3), tombstone(d, 4)])
    await rows.copy_in([Revision(e, v(5), body=Body("blobs", 7, BODY.digest))])
    await rows.set_stamps({v(1): BODY.digest[:8] + b"stamp", v(2): b"of other bytes"})
    outlines = [(a, v(1), BODY.size, b"stamp"), (b, v(2), BODY.size, None), (c, v(3), BODY.size, b"")]
    assert await rows.outlines(None, 4, "content") == (d, outlines)
    assert await rows.linking(None, 9) == (e, [(await rows.heads([b]))[1][b]])
    assert await rows.linking(b, 2) == (d, [])
    assert await rows.linking(e, 2) == (None, [])
    assert await rows.outlines(a, 2, "blobs") == (c, [])
    assert await rows.outlines(c, 2, "blobs") == (e, [(e, v(5), 7, b"")])
    assert await rows.outlines(keys[-1], 2, "blobs") == (None, [])


async def test_a_bookmark_keeps_its_last_value(rows):
    assert await rows.bookmarks() == {}
    for name, value in [("a", "1"), ("b", "é"), ("a", "")]:
        await rows.set_bookmark(name, value)
    assert await rows.bookmarks() == {"a": "", "b": "é"}


async def test_empty_batches(writer):
    for method in (writer.settle, writer.revisions, writer.holds, writer.stranded, writer.ends):
        assert not await method([])
    for method in (writer.copy_in, writer.apply, writer.strand, writer.release, writer.discard, writer.swept):
        await method([])
    assert await writer.commit([], NO_FLOORS) == await writer.scan(None, 1) == []


async def test_claims_tell_what_is_needed_from_what_is_leaving_or_unknown(rows):
    await rows.copy_in([revision(A, 1), revision(A, 2), revision(B, 3), tombstone(B, 4)])
    await rows.strand([loss(A, 2), loss(C, 5), loss(C, 6)])
    await rows.release([End(v(6), "removed")])
    asked = [body_of(A, 1), body_of(A, 2), body_of(C, 5), body_of(B, 3), body_of(C, 6), body_of(B, 1), body_of(A, 9)]
    assert await rows.claims(asked) == ["named"] * 3 + ["leaving"] * 2 + [None] * 2
    await rows.swept([body_of(C, 6)])
    assert await rows.claims([body_of(C, 6), Garbage("blobs", (A, v(1)))]) == [None, None]


async def test_mending_a_sound_key_only_adds(rows):
    await rows.copy_in([revision(A, 1), tombstone(A, 2)])
    await rows.mend([A], [revision(A, 3)])
    assert await versions(rows, A) == [v(3), v(2), v(1)]
    assert await head(rows, A) == Head(A, v(3), False, v(2), BODY, ())
    assert await rows.damaged(None, None, 10) == []


async def test_no_write_slips_in_below_the_resend_of_a_lost_one(writer):
    await writer.strand([loss(A, 1, request=b"r")])
    assert (await commit(writer, revision(A, 3), request=b"r")).committed
    assert (await commit(writer, revision(A, 2))).result == Result.OVERTAKEN


async def test_the_extent_is_the_fence_and_the_newest_revision_up_to_its_epoch(writer):
    assert await writer.extent() == Extent(1, True, 0)
    await commit(writer, revision(A, 5))
    await writer.copy_in([Revision(B, v(9, epoch=2))])
    assert await writer.extent() == Extent(1, True, v(5))
    await writer.fence(2, writable=False)
    assert await writer.extent() == Extent(2, False, v(9, epoch=2))


async def test_a_trial_write_passes_a_closed_fence_and_leaves_nothing(rows):
    for _ in range(2):
        await rows.try_write()
    assert (await rows.scan(None, 10), await rows.extent()) == ([], Extent(0, False, 0))


async def test_a_read_gives_the_heads_with_their_data_if_it_is_small(writer):
    for written in (revision(A, 1), revision(A, 2), revision(B, 1000)):
        await commit(writer, written)
    floors, heads = await writer.heads([A, B, C])
    assert await writer.read([A, B, C], len(b"text 2")) == (floors, heads, {A: b"text 2"}, [])
    assert await writer.read([], 100) == (floors, {}, {}, [])
    assert await writer.read([A, B, C], None) == (floors, heads, {}, [])


async def test_a_read_names_the_keys_whose_heads_lie_beneath_an_unreleased_loss(writer):
    for written in (revision(A, 1), revision(B, 4)):
        await commit(writer, written)
    await writer.strand([loss(A, 2), loss(B, 3), loss(C, 5)])
    assert set((await writer.read([A, B, C], None)).beneath_losses) == {A, C}
    first, second = await writer.beneath_losses(("", ""), 10)
    assert ({first, second}, await writer.beneath_losses(first, 10)) == ({A, C}, [second])
    await writer.release([End(v(5), "given_up")])
    assert (await writer.read([A, B, C], 100)).beneath_losses == await writer.beneath_losses(("", ""), 10) == [A]


async def test_a_write_from_before_the_shards_incarnation_is_refused_since_a_restore_forgets_refusals(writer):
    await writer.admit((await writer.record()).life, v(5), 0)
    assert (await commit(writer, revision(A, 4))).result == Result.FENCED
    assert (await commit(writer, revision(A, 6))).committed


async def test_erasing_a_range_uncovers_what_lay_beneath_and_makes_no_loss(rows):
    await rows.copy_in([revision(A, 1), tombstone(A, 3), revision(B, 4), revision(C, 6)])
    await rows.discard([body_of(B, 2)])
    assert await rows.between(v(1), v(6), 10) == [Intent(A, v(3), deleted=True), Intent(B, v(4))]
    assert await rows.between(v(3), v(9), 1) == [Intent(B, v(4))]
    await rows.erase(v(1), v(6))
    assert ((await head(rows, A)).version, await head(rows, B), await versions(rows, C)) == (v(1), None, [v(6)])
    assert (await rows.losses(0, 10), await rows.garbage("content", 10)) == ([], [])


async def test_a_request_that_was_copied_with_its_version_is_forgotten_when_its_write_is_lost(writer):
    await commit(writer, revision(A, 5), request=b"replayed", origin=v(2))
    assert await writer.requests(b"", 10) == [(b"replayed", v(5), v(2))]
    await writer.apply([Intent(("", ""), v(7), request=b"copied", origin=v(7))])
    await writer.strand([loss(B, 7, b"copied")])
    assert (await commit(writer, revision(B, 8), request=b"copied")).committed


async def test_a_shard_that_has_gone_backwards_retires_nothing_until_it_is_whole(rows):
    await rows.copy_in([revision(A, 1), revision(A, 2)])
    await rows.admit((await rows.record()).life, v(5), v(5))
    assert await rows.retire(0, v(9), 1, 10) == 0
    for lane in ("rows", "tombstones"):
        await rows.advance(lane, None, 0, v(5))
    assert await rows.retire(0, v(9), 1, 10) == 1


async def test_losing_one_presumed_try_leaves_the_others_of_its_request(writer):
    tries = [Intent(A, v(n), request=b"sent", origin=0 if n == 2 else UNCONFIRMED) for n in (1, 2, 4)]
    await writer.apply([*tries, Intent(A, v(3), deleted=True)])
    await writer.strand([Loss(tries[2], certain=True)])
    assert (await commit(writer, revision(A, 5), request=b"sent")).result == Result.DUPLICATE
    await writer.strand([Loss(tries[0], certain=True)])
    assert await commit(writer, revision(A, 6), request=b"sent") == Verdict(Result.DUPLICATE, v(2))


async def test_a_page_of_requests_has_every_try_of_each(rows):
    await rows.apply([Intent(A, v(2), request=b"a"), Intent(A, v(1), request=b"a", origin=UNCONFIRMED)])
    await rows.apply([Intent(B, v(3), request=b"b")])
    assert await rows.requests(b"", 1) == [(b"a", v(1), UNCONFIRMED), (b"a", v(2), v(2))]
    assert await rows.requests(b"a", 1) == [(b"b", v(3), v(3))]
