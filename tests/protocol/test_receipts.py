import msgspec

from siteswitch.protocol.journal import Entry, Fate, Records
from siteswitch.protocol.receipts import Receipts
from siteswitch.protocol.versions import pack

A, B, C = (pack(1, number) for number in (11, 12, 13))


def begun():
    receipts = Receipts(read=pack(1, 10))
    receipts.begin(pack(1, 10), forgotten=False)
    receipts.take([A, B], promised=1)
    return receipts


def entry(previous, *fates):
    return Entry(pack(2, 20), previous, 0, 0, msgspec.msgpack.encode(Records(fates=list(fates))))


def test_a_keeper_vouches_for_nothing_from_before_it_began_or_lost_its_disk():
    assert Receipts().unacknowledged([C]) == []
    receipts = begun()
    receipts.begin(C, forgotten=False)
    assert receipts.unacknowledged([pack(1, 9), A, C]) == [C]
    receipts.begin(C, forgotten=True)
    assert receipts.unacknowledged([C]) == []


def test_a_receipt_is_kept_only_if_the_journal_does_not_know_the_outcome():
    receipts = begun()
    receipts.follow([entry(pack(1, 10), (A, Fate.COMMITTED), (B, Fate.UNKNOWN), (C, Fate.UNKNOWN))])
    assert (receipts.waiting, receipts.kept, receipts.unacknowledged([B, C])) == (set(), {B}, [C])


def test_a_receipt_comes_back_if_the_entry_with_its_outcome_is_voided():
    receipts, safe = begun(), entry(pack(1, 10), (A, Fate.COMMITTED), (B, Fate.REFUSED))
    receipts.follow([safe])
    receipts.undo([safe], base=C)
    assert receipts.unacknowledged([A, B]) == [B]


def test_receipts_outlast_entries_that_were_collected_unread():
    receipts = begun()
    receipts.follow([entry(pack(1, 19))])
    assert receipts.kept == {A, B}


def test_what_is_dropped_for_want_of_room_is_no_longer_vouched_for():
    receipts, many = begun(), [pack(1, number) for number in range(100, 10_000)]
    receipts.take(many, promised=2)
    assert len(receipts.kept) <= 2_000
    assert receipts.unacknowledged(many) == []
