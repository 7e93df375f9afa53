"""What is wrong with a shard's database, or with one of its nodes."""

import asyncio

from siteswitch.protocol.cases import Problem
from siteswitch.runtime.tasks import together
from siteswitch.stores.base import StoreError
from siteswitch.stores.postgres.database import Database, script

_ANSWER_S = 3.0
_LEFT_OPEN_S = 900.0
_PUBLISHES = """SELECT EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid
                               WHERE pubname = 'siteswitch' AND pubinsert AND prrelid = to_regclass('revisions'))"""
_LEFT_OVER = """SELECT EXISTS (SELECT FROM slots) OR EXISTS (
                    SELECT FROM pg_subscription s JOIN pg_database d ON d.oid = s.subdbid
                    WHERE s.subname = 'siteswitch' AND d.datname = current_database())"""
_MAKES_TRIGGERS = """
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'siteswitch_dropped') THEN
        CREATE EVENT TRIGGER siteswitch_trial ON sql_drop EXECUTE FUNCTION pg_catalog.no_such_function();
    END IF"""
_WAITING = " If Patroni holds it back for want of its peer, see the manual's stores.md, under Patroni."


async def problems(primary: Database, replica_urls: list[str], *, replicates: bool = True) -> list[Problem]:
    urls = list(dict.fromkeys([*primary.urls, *replica_urls]))
    connections = together(_new_connection(primary, url) for url in urls)
    settings, nodes = await asyncio.gather(_settings(primary, replicates), connections)
    # A primary that takes no new connection fails every process that starts, and every pool that grows.
    return settings + [
        Problem(
            primary.name,
            f"A node takes no new connection: {failure}.",
            failure.fix or f"Start it, or make room.{_WAITING if len(primary.urls) > 1 else ''}",
            "outage" if url == primary.url else "warning",
        )
        for url, failure in zip(urls, nodes, strict=True)
        if failure
    ]


async def grant_for_triggers(primary: Database) -> str:
    """What would let the role make the event triggers of adopted tables, unless it may or they are there."""
    if await primary.may(_MAKES_TRIGGERS):
        return ""
    return str(await primary.value("SELECT format('ALTER ROLE %I SUPERUSER', current_user)"))


async def _settings(primary: Database, replicates: bool) -> list[Problem]:
    try:
        wrong = await primary.fetch(script("problems"), len(primary.urls) > 1, replicates)
        found = [Problem(primary.name, *row) for row in wrong]
        for problem, fix, trial in await primary.fetch(script("rights"), replicates):
            if not (trial and await primary.may(trial)):
                found.append(Problem(primary.name, problem, fix))
        if await primary.value("SELECT to_regclass('subscription') IS NULL"):
            fix = "Start this site's auditors, which create them."
            found.append(Problem(primary.name, "The harness's tables are missing.", fix))
        elif not replicates:
            if await primary.value(_LEFT_OVER):
                problem = "A subscription or a slot is left, though rows go by the journal. A slot can fill the disk."
                fix = "Restart both sites' auditors with this configuration, and they drop it. Their log says if not."
                found.append(Problem(primary.name, problem, fix))
        elif not await primary.value(_PUBLISHES):
            fix = "Start this site's auditors, which make it again once no pg_restore is connected."
            found.append(Problem(primary.name, "The publication siteswitch is gone, or sends no rows.", fix))
        elif not await primary.value("SELECT attached AND streaming FROM subscription"):
            fix = "Check that this site's auditors run and that this server reaches the other site's. See its log."
            found.append(Problem(primary.name, "Rows are not replicating from the other site.", fix))
        for schema in await primary.outdated("siteswitch", "siteswitch_casebook", "siteswitch_tables"):
            fix = "Run this release's auditors at this site, which upgrade it. If it stays so, their log says why."
            if schema == "siteswitch_tables" and (grant := await grant_for_triggers(primary)):
                fix = f"Its upgrade makes event triggers. Have a superuser run `{grant}`, and undo that afterwards."
            # No trial commits to an adopted table, so nothing else shows that this release's guards could.
            problem = f"The schema {schema} is as an earlier release left it."
            found.append(Problem(primary.name, problem, fix, "blocker" if schema == "siteswitch_tables" else "warning"))
        found += [Problem(primary.name, *row) for row in await primary.fetch(script("connections"))]
        found += [Problem(primary.name, *row) for row in await primary.fetch(script("horizon"), _LEFT_OPEN_S)]
    except StoreError as error:
        fix = error.fix or "Start it, or correct its address or password."
        return [Problem(primary.name, f"Its settings could not be checked: {error}.", fix)]
    return found


async def _new_connection(primary: Database, url: str) -> StoreError | None:
    """Why that node takes none, if it does not."""
    node = Database(url, primary.password, "public", "standby")
    try:
        await node.value("SELECT 1", timeout_s=_ANSWER_S)
    except StoreError as error:
        return error
    finally:
        await node.close()
    return None
