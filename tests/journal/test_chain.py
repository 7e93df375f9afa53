import shutil
import sqlite3

import pytest
from msgspec.structs import replace

from siteswitch.config import ConfigError
from siteswitch.journal.chain import Chain
from siteswitch.journal.log import Log
from siteswitch.protocol.journal import LANES, Entry, SiteState, State
from siteswitch.protocol.versions import ORIGIN, pack


def run(epoch, first, last, previous, verified=ORIGIN):
    sites = {name: SiteState(marks=dict.fromkeys(LANES, verified)) for name in ("east", "west")}
    state = State("east", "scribe", ("east", "west"), pack(epoch, first), "takeover", sites, settled=verified)
    versions = [pack(epoch, sequence) for sequence in range(first, last + 1)]
    return [Entry(v, p, 0, 0, state=state) for v, p in zip(versions, [previous, *versions], strict=False)]


def versions(chain):
    return [entry.version for entry in chain.read(0, chain.last.version, 1000)]


def test_a_later_epoch_replaces_only_what_it_contradicts():
    chain = Chain(Log(":memory:"))
    assert chain.merge(run(1, 1, 4, ORIGIN))
    assert chain.merge(run(3, 3, 3, pack(1, 2)))
    assert versions(chain) == [pack(1, 1), pack(1, 2), pack(3, 3)]
    assert chain.state.epoch == 3


def test_a_repeat_drops_nothing_and_a_gap_adds_nothing():
    chain, entries = Chain(Log(":memory:")), run(1, 1, 6, ORIGIN)
    chain.merge(entries[:4])
    assert chain.merge(entries[1:2])
    assert not chain.merge(entries[5:])
    assert versions(chain) == [entry.version for entry in entries[:4]]


def test_collection_keeps_what_a_site_has_not_verified_and_the_records_asked_for():
    chain = Chain(Log(":memory:"))
    chain.merge(run(1, 1, 10, ORIGIN) + run(3, 11, 30, pack(1, 10), verified=pack(3, 20)))
    chain.facts.safe = chain.last.version
    chain.collect(keep=5)
    assert versions(chain) == [pack(3, sequence) for sequence in range(15, 31)]


def test_only_what_was_synced_survives(tmp_path):
    log = Log(tmp_path / "journal")
    chain, entries = Chain(log), run(1, 1, 2, ORIGIN)
    chain.merge(entries[:1])
    chain.facts.promised = 1
    chain.sync()
    chain.merge(entries[1:])
    log.close()
    again = Chain(Log(tmp_path / "journal"))
    assert (again.last, again.facts.promised) == (entries[0], 1)


def test_a_journal_of_another_format_is_refused(tmp_path):
    sqlite3.connect(tmp_path / "journal").execute("PRAGMA user_version = 99").connection.close()
    with pytest.raises(ConfigError, match="format 99"):
        Log(tmp_path / "journal")


def test_what_is_collected_counts_as_room_again(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(total=20 << 20, free=1 << 20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    log = Log(tmp_path / "journal.sqlite")
    log.append([Entry(version, version - 1, 0, 0, bytes(1 << 20)) for version in (1, 2)])
    assert log.room() == 0
    log.truncate(1)
    assert log.room() == pytest.approx(1 << 20, rel=0.01)


@pytest.mark.parametrize("with_state", [True, False])
def test_collection_gets_past_an_entry_of_any_number_of_rows(with_state):
    """A transaction draws a version for each of its rows."""
    chain, end = Chain(Log(":memory:")), 250_030
    before = run(1, 1, 10, ORIGIN)
    [large] = run(1, 250_010, 250_010, pack(1, 10))
    after = run(1, 250_011, end, large.version, verified=pack(1, end))
    chain.merge([*before, large if with_state else replace(large, state=None), *after])
    chain.facts.safe = chain.last.version
    for _ in range(3):
        chain.collect(keep=5)
    assert versions(chain) == [pack(1, sequence) for sequence in range(end - 5, end + 1)]
