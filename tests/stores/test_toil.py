"""Work that keeps running out of time is given up only if the database is there to do it."""

import pytest

from siteswitch.stores.base import StoreError
from siteswitch.stores.postgres.database import Database


@pytest.mark.parametrize(("is_frozen", "fourth"), [(True, "work"), (False, "last resort")])
async def test_tries_that_a_frozen_database_outlasts_lead_to_no_last_resort(monkeypatch, is_frozen, fourth):
    tried = []

    async def value(sql, *_, timeout_s=None):
        if timeout_s:
            tried.append((sql, timeout_s))
        if is_frozen or timeout_s:
            raise StoreError("no answer") from TimeoutError()

    database = Database("postgresql://127.0.0.1/unused", None, "siteswitch")
    monkeypatch.setattr(database, "value", value)
    for _ in range(4):
        with pytest.raises(StoreError):
            await database.toil("work", timeout_s=1, last_resort="last resort")
    await database.close()
    assert tried == [("work", 1), ("work", 2), ("work", 4), (fourth, 8)]
