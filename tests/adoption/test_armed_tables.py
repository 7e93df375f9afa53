"""An armed failover keeps every acknowledged transaction, and declines while the adopted tables are in doubt."""

import asyncio

import pytest

pytestmark = [pytest.mark.bare, pytest.mark.long]


async def arm(app):
    async def is_armed():
        return app.lab.run("arm", "--to", app.standby)[1]["outcome"] == "done"

    await app.until(is_armed)
    assert app.must("status")["armed"]["to"] == app.standby


def cut_off_the_writer(app):
    for other in (app.standby, "witness"):
        app.lab.cut(app.writer, other)


async def disarmed(app):
    async def has_ended():
        ended = app.must("status", "--via", app.standby)["disarmed"]
        return ended and ended["reason"] and ended

    return await app.until(has_ended)


async def test_it_keeps_the_transactions_that_the_standby_had_not_applied(app):
    await app.everywhere("CREATE TABLE accounts (id serial PRIMARY KEY, balance integer NOT NULL)")
    app.configure('\n[adopt]\ntables = ["accounts"]\n')
    app.must("adopt")
    await arm(app)
    app.lab.stall("rows")
    await app.write("INSERT INTO accounts (balance) VALUES (1), (2)", "DELETE FROM accounts WHERE balance = 1")
    cut_off_the_writer(app)
    ended = await disarmed(app)
    assert (ended["cause"], "The report is complete" in ended["reason"]) == ("fired", True), ended
    app.writer = app.standby
    assert await app.rows(app.writer, "SELECT balance FROM accounts") == [(2,)]
    app.lab.heal()
    app.lab.unstall("rows")
    app.rejoin()


async def test_disarm_holds_while_the_writer_is_away(app):
    app.must("arm", "--to", app.standby, "--after-s", "15")
    cut_off_the_writer(app)
    await asyncio.sleep(2)
    app.must("disarm")
    await asyncio.sleep(20)
    status = app.must("status", "--via", app.standby)
    assert (status["writer"], status["armed"], status["disarmed"]) == (app.writer, None, None)


async def test_it_declines_after_a_migration_that_the_standby_lacks(app):
    await arm(app)
    await app.sql(app.writer, "ALTER TABLE accounts ADD COLUMN owner text")
    await app.write("INSERT INTO accounts (balance, owner) VALUES (3, 'ada')")
    cut_off_the_writer(app)
    assert (await disarmed(app))["cause"] == "declined"
    app.lab.heal()

    async def resumed():
        return app.must("status")["writes"] == "up"

    await app.until(resumed)
    await app.write("INSERT INTO accounts (balance, owner) VALUES (4, 'bob')")
