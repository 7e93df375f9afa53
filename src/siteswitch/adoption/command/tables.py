"""Adopts tables: the fence, the first copy and its audit.

The copy gives a revision to every row that is not as its head says. So it keeps no record of how far it has got, and
running it again resumes it, audits it, or carries a schema change's new values across.
"""

from collections import deque
from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

from siteswitch.adoption.command import lineages, rewrites
from siteswitch.adoption.command.checks import chosen_tables
from siteswitch.adoption.command.job import LOCK_S, Job, Refusal, patiently
from siteswitch.adoption.connections import transactions
from siteswitch.adoption.connections.carrying import Transactions
from siteswitch.adoption.connections.transactions import check_name
from siteswitch.network.calls import Unreachable
from siteswitch.protocol.cases import LOST
from siteswitch.protocol.journal import Fate, Intent
from siteswitch.protocol.layouts import ADDED_KEY, Table, left_behind
from siteswitch.protocol.transactions import TABLE, WRITING_LEVELS, table_of
from siteswitch.protocol.versions import Version
from siteswitch.runtime.batcher import batches
from siteswitch.runtime.tasks import each, together
from siteswitch.stores.postgres.columns import from_key, stripe

_PAGE = 5_000
_CHUNKS = 10
_CHUNKS_AT_ONCE = 5
_CARRY_S = 30.0
_PAGES_AHEAD = 3
"""Of the standby. Live writes queue behind the copy, and are at risk for that much longer."""


async def observe(job: Job) -> None:
    chosen = (await chosen_tables(job, both=False)).tables[job.site.name]
    for tables in job.sites.values():
        await patiently(tables.install)
    adopted = await job.here.adopted()
    for table in chosen.values():
        if TABLE + table.name not in adopted:
            # The application is about to rely on the guard, so the standby's empty table must not pass for a copy.
            if job.site.peer_name in job.sites:
                await patiently(partial(job.there.expect_copy, TABLE + table.name))
            await _take(job, job.site.name, table, enforce=False)
        job.tables[table.name] = {}
    await patiently(partial(job.here.call, "watch_deferred_triggers", timeout_s=LOCK_S))
    job.bypasses = [one for one in await job.here.bypasses() if one["operation"].lower() not in WRITING_LEVELS]
    job.problems.extend(left_behind([await patiently(job.here.layout)], job.site.config.adopt.patterns))


async def add_keys(job: Job, names: Collection[str]) -> None:
    """To those of these tables that have none, at each site that has them."""
    for site, tables in job.sites.items():
        await patiently(tables.install)
        for name, table in (await patiently(tables.layout)).tables.items():
            if name in names and table.is_keyless:
                job.tell(f"Adding the primary key {ADDED_KEY} to {name} at {site}")
                job.changes.append(f"{name} has been given the column {ADDED_KEY}.")
                await patiently(partial(tables.call, "add_key", str(table.oid), ADDED_KEY, timeout_s=LOCK_S))


@dataclass
class Plan:
    chosen: dict[str, dict[str, Table]]
    """By site, and then by name."""
    sequences: dict[str, dict[str, int]]
    from_writer: set[str]
    """The tables whose rows at the writer are the truth, as opposed to a copy that is yet to be filled."""
    overwritten: set[str]
    """The tables whose stray rows at the standby may go."""
    begins_any: bool
    """Some table's first copy has yet to be audited."""


async def plan(job: Job, *, overwrite_standby: bool, adding_keys: bool = False) -> Plan:
    writer, standby = job.site.name, job.site.peer_name
    chosen, sequences = await chosen_tables(job, both=True, adding_keys=adding_keys)
    adopted = {site: await tables.adopted() for site, tables in job.sites.items()}

    def known(site: str, name: str, state: str) -> bool:
        return bool(getattr(adopted[site].get(TABLE + name), state, False))

    from_writer = {name for name in chosen[writer] if known(writer, name, "whole") or not known(standby, name, "whole")}
    filled = [
        f"{name} at {site}"
        for site, tables in chosen.items()
        for name, table in tables.items()
        if not (known(site, name, "enforced") or (site == writer and name in from_writer))
        and await job.at(site).has_rows(table.oid)
    ]
    if filled and not overwrite_standby:
        raise Refusal(
            f"These tables are to receive the copy, and have rows of their own: {', '.join(filled)}. If none of "
            "those rows is wanted, add --overwrite-standby, which deletes them."
        )
    counts = await job.site.stores.casebook.counts()
    if len(from_writer) == len(chosen[writer]) and any(counts.get((finding, "open")) for finding in LOST):
        raise Refusal("Lost writes are still open, and could become conflicts. Run `reconcile` first.")
    if half := [name for name in from_writer if known(writer, name, "enforced") and not known(writer, name, "whole")]:
        raise Refusal(f"{writer} began to write before it had a copy of {half[0]}. Switch back to {standby} first.")
    for name in chosen[writer].keys() - from_writer:
        if known(writer, name, "copied"):
            raise Refusal(
                f"{writer} began to write as the primary key of {name} changed. Switch back to {standby} first."
            )
    await rewrites.check(job, [TABLE + name for name in chosen[writer]])
    await lineages.expect_alike(job, [TABLE + name for name in chosen[writer]])
    begins_any = not all(any(known(site, name, "is_complete") for site in adopted) for name in chosen[writer])
    return Plan(chosen, sequences, from_writer, from_writer if overwrite_standby else set(), begins_any)


async def adopt(job: Job, plan: Plan) -> None:
    writer, standby, chosen = job.site.name, job.site.peer_name, plan.chosen
    for site, tables in job.sites.items():
        await patiently(tables.install)
        await patiently(partial(tables.set_patterns, job.site.config.adopt.patterns))
        if chosen[site]:
            job.changes.append(f"The tables at {site} refuse writes that bypass the guard.")
        # First, so that every transaction that is carried has their numbers.
        await patiently(partial(tables.keep_sequences, plan.sequences[site], job.site.config.parity_of(site)))
        for name, table in chosen[site].items():
            if table.is_unlogged:
                job.tell(f"Making {name} logged at {site}")
                await patiently(partial(tables.call, "set_logged", str(table.oid), timeout_s=LOCK_S))
            await _take(job, site, table, enforce=True, source=site == writer and name in plan.from_writer)
        await patiently(partial(tables.call, "watch_deferred_triggers", timeout_s=LOCK_S))
        await patiently(tables.drop_drafts)
        await patiently(tables.place_again)  # A migration may just have made room.
    await job.share_numbers()
    await rewrites.put_back(job, kinds := [TABLE + name for name in chosen[writer]])
    await rewrites.put_back_inherited(job)
    await job.publish(raised=plan.begins_any)
    await job.site.journal.survey()
    # As they are before the copy, so that a table which changes meanwhile stays unverified.
    described = {site: await patiently(tables.descriptions) for site, tables in job.sites.items()}
    await chosen_tables(job, both=True)
    await patiently(partial(job.here.call, "note_changes_at", kinds, job.site.journal.tip.last))
    await job.share_numbers()
    for kind in kinds:
        await _copy(job, kind, rekeyed=described[writer][kind].rekeyed and table_of(kind) in plan.from_writer)
    job.tell(f"Waiting for {standby} to hold the copy")
    await job.await_standby()
    compared_at = job.site.journal.tip.last
    unverified = set(chosen[writer])
    for name in chosen[writer]:
        there = described[standby][kind := TABLE + name]
        # A new key gives the standby's copies of the rows names of its own making.
        renamed = (there.rekeyed or described[writer][kind].rekeyed) and not there.unwatched
        if await _audit(job, kind, spare=not (name in plan.overwritten or (renamed and name in plan.from_writer))):
            for site, tables in job.sites.items():
                await patiently(partial(tables.mark_whole, kind))
                await patiently(partial(tables.mark_verified, kind, described[site][kind], compared_at))
            unverified.remove(name)
    await lineages.settle(job, [TABLE + name for name in chosen[writer].keys() - unverified], compared_at)
    for tables in () if unverified else job.sites.values():
        await patiently(tables.mark_compared)
    await job.publish(raised=False)
    for name in chosen[writer]:  # Only now, since the audits may have put their parents back.
        for constraint, rows in (await job.here.orphans(TABLE + name)).items():
            job.problems.append(f"{rows:,} rows of {name} break the foreign key {constraint}. Correct or delete them.")
    for site, tables in job.sites.items():
        await patiently(tables.place_again)
        if misfit := (await tables.standing()).misfit:
            job.problems.append(f"At {site}, {misfit}.")
    layouts = [await patiently(tables.layout) for tables in job.sites.values()]
    job.problems.extend(left_behind(layouts, job.site.config.adopt.patterns))


async def _take(job: Job, site: str, table: Table, *, enforce: bool, source: bool = False) -> None:
    parity = job.site.config.parity_of(site)
    take = partial(
        job.at(site).call, "take", str(table.oid), TABLE + table.name, enforce, source, parity, timeout_s=LOCK_S
    )
    await patiently(take)


async def _copy(job: Job, kind: str, *, rekeyed: bool) -> None:
    tally = job.tables[table_of(kind)] = {"rows": 0, "copied": 0, "mended": 0}
    journal, sent = Transactions(job.site, job.writer), deque[Version]()

    async def copy(names: Sequence[str]) -> None:
        first, floors = await journal.intend_copies([Intent((kind, name)) for name in names])
        used = await job.here.call("copy_rows", kind, names, first, floors.tombstones, floors.rows)
        committed = set(used or ())
        fates = [(v, Fate.COMMITTED if v in committed else Fate.REFUSED) for v in range(first, first + len(names))]
        await job.writer.admission.settle_together(fates)
        if used is None:
            raise Unreachable(f"{job.site.name}'s database takes no writes just now")
        tally["copied"] += len(used)

    async def carry(names: Sequence[str], taking: str = "take_rows") -> None:
        """A copy would reach the standby out of the journal's order, with part of the transaction that it had read."""

        async def on_loop(step: Callable[[Transactions], Awaitable[Any]]) -> Any:
            return await step(journal)

        async with job.here.database.session(_CARRY_S) as connection:
            await transactions.begin(connection)
            [(taken, busy)] = await connection.fetch(f"SELECT * FROM siteswitch_tables.{taking}($1, $2)", kind, names)
            await transactions.commit(connection, on_loop)
        tally["copied"] += taken
        if busy:
            raise Unreachable(f"the application keeps {busy:,} rows of {table_of(kind)} locked")

    async def carry_all(paging: str, taking: str, done: str) -> None:
        after = None
        while True:
            after, names = await patiently(partial(job.here.page, paging, kind, after, _PAGE))
            if after is None:
                return
            for chunk in batches(names, _PAGE // _CHUNKS):
                await patiently(partial(carry, chunk, taking))
            job.progress(f"{table_of(kind)}: {tally['copied']:,} {done}")

    if rekeyed:  # First, so that the standby's rows under the old names give up their unique values.
        await carry_all("missing_page", "take_absent", "names under its old key deleted")

    served = all([(await patiently(tables.adopted))[kind].whole for tables in job.sites.values()])
    send = carry if served else copy
    async for rows, differing, headless in job.here.compared(kind, patiently):
        # In the order of their locks, so that each chunk holds up few of the application's commits.
        names = sorted([*differing, *headless], key=lambda name: stripe(from_key((kind, name))))
        for name in names:
            check_name(kind, name)
        if names:
            if len(sent) >= _PAGES_AHEAD:
                await job.pace("rows", sent.popleft())
            chunks = batches(names, -(-rows // _CHUNKS))
            await each(chunks, lambda chunk: patiently(partial(send, chunk)), _CHUNKS_AT_ONCE)
            sent.append(job.site.journal.tip.last)
        tally["rows"] += rows
        job.progress(f"{table_of(kind)}: {tally['rows']:,} rows read, {tally['copied']:,} copied")
    if served:
        await carry_all("undigested_page", "take_rows", "rows copied")


async def _audit(job: Job, kind: str, *, spare: bool) -> bool:
    """The watermarks say that both sites have the same heads. This makes sure that both tables follow theirs."""
    name, writer, standby = table_of(kind), job.site.name, job.site.peer_name
    job.progress(f"Auditing {name}")
    tally, strays = job.tables[name], 0
    tally["mended"] += sum(await together(tables.fill(kind, patiently) for tables in job.sites.values()))
    async for _, differing, headless in job.there.compared(kind, patiently):
        tally["mended"] += await job.there.place(kind, differing if spare else differing + headless, patiently)
        strays += len(headless) * spare
    if strays:
        job.problems.append(
            f"{standby}'s {name} has {strays:,} rows that {writer} lacks. If {standby} was being copied from, switch "
            "back to it and run `adopt`. If they are not wanted, add --overwrite-standby."
        )
    return not strays
