"""Adopted tables on PostgreSQL 16 at east and 17 at west, with no more rights than a managed service promises.

The tests share a lab, in order. Those of test_access.py that bear on who runs the application's code are repeated here.
"""

import psycopg
import pytest
from tests.adoption import test_access as access
from tests.adoption.test_access import HARNESS, SCHEMA, SITES, open_parts, session, write
from tests.adoption.test_access import _either_harness as _either_harness
from tests.adoption.test_gateway import Gateways

from siteswitch_lab.gateways import serving_plainly


@pytest.fixture(scope="module")
def lab_options():
    return {"postgres": "16,17", "replication": "mixed", "superuser": False, "content": False, "web": 1, "pages": 0}


async def test_adopt_names_each_right_that_it_lacks_and_needs_no_other(app):
    assert [(await app.rows(site, "SHOW server_version"))[0][0][:2] for site in SITES] == ["16", "17"]
    await app.everywhere(f"{SCHEMA}; RESET ROLE; ALTER ROLE {HARNESS} NOSUPERUSER")
    await app.everywhere("GRANT ALL ON app_posts TO clerk; ALTER TABLE app_users FORCE ROW LEVEL SECURITY")
    app.configure('\n[adopt]\ntables = ["app_*"]\n')
    refusal = str(app.must("adopt", "--overwrite-standby", outcome="refused"))
    assert f"ALTER ROLE {HARNESS} SUPERUSER" in refusal
    assert f"ALTER ROLE {HARNESS} BYPASSRLS" in refusal
    await app.everywhere(f"ALTER TABLE app_users NO FORCE ROW LEVEL SECURITY; ALTER ROLE {HARNESS} SUPERUSER")
    app.must("adopt", "--overwrite-standby")
    await app.everywhere(f"ALTER ROLE {HARNESS} NOSUPERUSER")
    await app.until(lambda: write(app, "UPDATE app_users SET visits = 1", "clerk"))
    assert await app.agree("app_users") == ['("hidden token","hidden password",1)']
    assert "cannot" not in str(app.lab.run("check")[1]["problems"])
    assert [await open_parts(app, site) for site in SITES] == [set(), set()]


async def test_a_table_that_comes_to_force_row_security_takes_no_commit_that_would_miss_rows(app):
    await app.sql("east", "ALTER TABLE app_posts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY")
    await app.sql("east", "CREATE POLICY clerks ON app_posts TO clerk USING (true)")
    with pytest.raises(Exception, match="BYPASSRLS"):
        await write(app, "INSERT INTO app_posts VALUES (5)", "clerk")
    assert "BYPASSRLS" in str(app.lab.run("check")[1]["problems"])
    await app.sql("east", "DROP POLICY clerks ON app_posts; ALTER TABLE app_posts DISABLE ROW LEVEL SECURITY")
    await app.everywhere(f"ALTER ROLE {HARNESS} BYPASSRLS")


test_a_first_copy_is_confined = access.test_a_first_copy_runs_the_owners_code_only_as_the_owner


@pytest.mark.parametrize("site", SITES)
async def test_a_deferred_trigger_that_is_fired_early_never_runs_as_the_harness(app, site):
    """Before 18 it runs as whoever fires it, and anyone may start a round of the guard's."""
    told = []
    async with session(app, "shop", site) as connection:
        connection.add_log_listener(lambda _, notice: told.append(notice.message))
        await connection.execute(
            """BEGIN; CREATE TABLE early (id int);
               CREATE FUNCTION tell_early() RETURNS trigger LANGUAGE plpgsql
               AS $$BEGIN RAISE WARNING 'it ran as %', current_user; RETURN NULL; END$$;
               CREATE CONSTRAINT TRIGGER late AFTER INSERT ON early INITIALLY DEFERRED
               FOR EACH ROW EXECUTE FUNCTION tell_early();
               CREATE TRIGGER first BEFORE INSERT ON early EXECUTE FUNCTION siteswitch_tables.queue_first();
               INSERT INTO early VALUES (1); SELECT siteswitch_tables.prepare_round();
               SET LOCAL siteswitch.modes = '{"public.late": true}';
               SET CONSTRAINTS siteswitch_tables.round IMMEDIATE; ROLLBACK"""
        )
    assert told == ["it ran as shop"]


test_commits_to_17_are_confined = access.test_commits_placing_and_audits_run_the_owners_code_only_as_the_owner
test_no_setting_is_left_behind = access.test_the_owners_code_leaves_no_setting_behind_for_the_harness
test_a_switch_upgrades_the_database = access.test_an_owner_may_revoke_its_own_rights
test_commits_to_16_are_confined = access.test_commits_placing_and_audits_run_the_owners_code_only_as_the_owner
test_16_places_rows_under_their_settings = access.test_rows_are_placed_under_the_settings_that_they_were_written_under
test_no_setting_opens_the_fence = access.test_no_setting_opens_the_fence
test_a_kept_row_is_confined = access.test_a_kept_row_fires_the_owners_triggers_as_the_owner


async def test_no_routine_commits_at_the_standby(app):
    await app.sql(app.standby, "SET ROLE shop; CREATE TABLE own_counts (n int)")
    setting = "DO $$ BEGIN PERFORM setval('app_index_n_seq', 5000); COMMIT; END $$"
    with serving_plainly(app.lab, app.standby), Gateways(app).connect(app.standby, autocommit=True) as client:
        notices = []
        client.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for prepare in (False, True):
            for sql in ("DO $$ BEGIN INSERT INTO own_counts VALUES (7); END $$", "DO $$ BEGIN END $$"):
                client.execute(sql, prepare=prepare)
                assert client.info.transaction_status.name == "IDLE"
            with pytest.raises(psycopg.errors.InvalidTransactionTermination):
                client.execute(setting, prepare=prepare)
            assert client.info.transaction_status.name == "IDLE"
        assert client.execute("SELECT count(*) FROM own_counts").fetchall() == [(2,)]
    assert notices == []
    await app.sql(app.standby, "DROP TABLE own_counts")


async def test_adopt_asks_for_the_right_to_make_the_twins_of_constraints(app):
    await app.everywhere(f"ALTER ROLE {HARNESS} NOSUPERUSER")
    await app.everywhere("""
        CREATE SCHEMA closed; GRANT USAGE ON SCHEMA closed TO shop; CREATE TABLE closed.codes (n int UNIQUE DEFERRABLE);
        CREATE CONSTRAINT TRIGGER late AFTER UPDATE ON closed.codes INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger(); ALTER TABLE closed.codes OWNER TO shop""")
    grant = f"GRANT USAGE, CREATE ON SCHEMA closed TO {HARNESS}"
    assert grant in str(app.must("adopt", outcome="refused"))
    await app.everywhere(grant)
    await app.until(lambda: app.rows(app.writer, "SELECT WHERE to_regclass('closed.siteswitch_twins') > 0"))
    assert "ON SCHEMA" not in str(app.adopt())
