"""The read check empties the application's cache in each new era, and does not leave that to the watcher."""

import asyncio
from unittest import mock

import pytest
import redis

from siteswitch.frontends.gateway.cache import CacheEmptyingGuard
from siteswitch.guard import Guard, Unavailable


async def test_a_cache_that_was_emptied_in_an_earlier_era_stops_reads_until_it_is_emptied_again(monkeypatch):
    monkeypatch.setattr(Guard, "view", mock.AsyncMock())
    guard, empty = CacheEmptyingGuard.__new__(CacheEmptyingGuard), mock.AsyncMock(side_effect=redis.TimeoutError)
    guard._cache, guard._viewer = mock.Mock(empty_once=empty), mock.Mock(era="new")
    guard._emptied_in = "old"
    with pytest.raises(Unavailable, match="must be emptied"):
        await guard.view()
    assert not guard.may_read()
    empty.side_effect = None
    await guard.view()
    assert guard.may_read()


@pytest.mark.parametrize(("answer", "reads"), [("BUSY Valkey is busy running a script.", True), ("NOREPLICAS", False)])
async def test_a_refusal_stops_reads_unless_the_cache_answers_nobody(monkeypatch, answer, reads):
    monkeypatch.setattr(Guard, "view", mock.AsyncMock())
    guard = CacheEmptyingGuard.__new__(CacheEmptyingGuard)
    empty = mock.AsyncMock(side_effect=redis.ResponseError(answer))
    guard._cache, guard._viewer = mock.Mock(empty_once=empty), mock.Mock(era="now")
    guard._emptied_in = "now"
    await guard._watch()
    assert guard.may_read() is reads


async def test_a_probe_awaits_the_cache_s_refusal_and_fails_by_itself(monkeypatch):
    async def refuse_slowly(*_):
        await asyncio.sleep(0.05)
        raise redis.ResponseError("NOPERM")

    monkeypatch.setattr(Guard, "view", mock.AsyncMock())
    monkeypatch.setattr("siteswitch.frontends.gateway.cache._PROBE_S", 600)
    guard = CacheEmptyingGuard.__new__(CacheEmptyingGuard)
    guard._cache, guard._viewer = mock.Mock(empty_once=refuse_slowly), mock.Mock(era="now")
    guard._emptied_in = "now"
    with pytest.raises(Unavailable, match="must be emptied"):
        await guard.expect_no_old_entries()
