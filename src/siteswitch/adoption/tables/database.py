"""The application's own tables, beside the harness's in one database. The rules are in sql/."""

import asyncio
import json
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from fnmatch import fnmatchcase
from functools import partial
from importlib import resources
from typing import Any

import msgspec
from asyncpg import Record
from msgspec import Struct

from siteswitch.adoption.tables.file_notes import LEAVES_WORK
from siteswitch.config import RowsConfig
from siteswitch.protocol.adoptions import Numbers
from siteswitch.protocol.journal import Intent
from siteswitch.protocol.keys import Key
from siteswitch.protocol.layouts import Adopted, Counter, Layout, Role, Table
from siteswitch.protocol.old_data import UNCOMPARED, UNMARKED
from siteswitch.protocol.transactions import MAX_ROW_NAME_BYTES, MAX_ROWS, TABLE, table_of
from siteswitch.protocol.versions import NEWER_THAN_ANY, Version
from siteswitch.runtime import clock
from siteswitch.runtime.batcher import batches
from siteswitch.stores.base import SERVER_SQL, Floors, StoreError
from siteswitch.stores.postgres.checks import grant_for_triggers
from siteswitch.stores.postgres.columns import from_key
from siteswitch.stores.postgres.database import TIMEOUT_S, Database
from siteswitch.stores.postgres.schemas import is_own, script

Step = Callable[[], Awaitable[Any]]

_FORMAT = 1
_SCHEMA = "siteswitch_tables"
_SCRIPTS = (
    "tables",
    "access",
    "paths",
    "plain",
    "confining",
    "codeless",
    "reproducing",
    "generated",
    "checks",
    "sequences",
    "loose",
    "rules",
    "watching",
    "capture",
    "locks",
    "deferred",
    "placing",
    "drafts",
    "carrying",
    "sealing",
    "truncating",
    "lineage",
    "members",
    "rewrites",
    "adopt",
    "replaying",
    "releasing",
    "altering",
    "keeping",
    "defining",
    "grants",
)
# These functions run in the application's sessions too, whose settings must change no value's text, nor the SQL.
_SETTINGS = """
    SET TimeZone = UTC SET DateStyle = 'ISO, YMD' SET IntervalStyle = postgres SET extra_float_digits = 1
    SET bytea_output = hex SET lc_monetary = 'C' SET search_path = siteswitch_tables, siteswitch, pg_temp
    SET quote_all_identifiers = off SET array_nulls = on SET xmloption = content SET standard_conforming_strings = on
    SET transform_null_equals = off SET row_security = off SET constraint_exclusion = off
    SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off
    SET enable_hashjoin = off SET enable_mergejoin = off SET jit = off"""
_HELD, _DUE, _RELEASED = "generation of adoptions", "generation of adoptions that is due", "released "
"""Bookmarks, since they must outlast the schema, and be there before it. See `protocol.adoptions`."""
_OTHER_MAJOR = "version of the other site's PostgreSQL"
_MAJOR = "current_setting('server_version_num')::integer / 10000"
_HALF_MIGRATED = "migration that has run only here"
_BOOKMARK = "coalesce((SELECT value::bigint FROM bookmarks WHERE name = '{}'), 0)"
_OUTDATED = f"({_BOOKMARK.format(_HELD)} < {_BOOKMARK.format(_DUE)})"
_UNINSTALLED = f"{_BOOKMARK.format('uninstalled')} AS uninstalled"
_INSTALLED = is_own(repr(_SCHEMA))
# The tables that have rows in the harness, but for the `known` ones. It takes one look at the index for each table.
_STRAY = rf"""ARRAY(
    WITH RECURSIVE stored (prefix) AS (
        SELECT '{TABLE}'::bytea UNION ALL
        SELECT (SELECT substr(key, 1, position('\x00'::bytea IN key) - 1) FROM heads
                WHERE key > prefix || '\x01'::bytea AND key < '{TABLE}\377' ORDER BY key LIMIT 1)
        FROM stored WHERE prefix IS NOT NULL)
    SELECT kind FROM stored, convert_from(prefix, 'UTF8') kind
    WHERE CASE WHEN kind <> ALL ({{known}}) THEN (
        SELECT true FROM heads WHERE key > prefix AND key < prefix || '\x01'::bytea AND NOT deleted
        ORDER BY key LIMIT 1)
    END) AS stray"""
_PRESENCE = f"""SELECT f.*, {SERVER_SQL}, {_INSTALLED} AS installed, {_OUTDATED} AS outdated, {_UNINSTALLED},
                       {_STRAY.format(known="ARRAY[]::text[]")}
                FROM floors f"""
_KNOWN = f"ARRAY(SELECT kind FROM {_SCHEMA}.adopted WHERE enforced OR relation IS NULL)"
_LIFE = f"life() || ' ' || to_regnamespace('{_SCHEMA}')::oid AS life, {_OUTDATED} AS outdated, {_UNINSTALLED}"
_STANDING = f"SELECT *, {SERVER_SQL}, {_LIFE}, {_STRAY.format(known=_KNOWN)} FROM floors, {_SCHEMA}.standing($1, $2)"
_QUICK_STANDING = f"SELECT *, {SERVER_SQL}, {_LIFE}, ARRAY[]::text[] AS stray FROM floors, {_SCHEMA}.standing($1, $2)"
_KEEPALIVES = "set_config('tcp_keepalives_idle', '5', false), set_config('tcp_keepalives_interval', '2', false)"
"""So that a machine which loses its power does not keep a session's lock."""
_EACH_SITES_OWN = ("django_migrations",)
_TURN_S = 60.0
_RETRIED_AT_ONCE, _RETRY_S = 500, 6 * TIMEOUT_S
_PAGE, _MENDED_AT_ONCE = 5_000, 200
_FIRST_PAGE, _PAGE_BYTES = 50, 16 << 20
_RESTORED = "its database was restored to before a table was adopted or let go"


def _script(*names: str) -> str:
    read = partial(script, folder=resources.files(__package__) / "sql")
    text = read(*names)
    for part in ("policies", "shape", "exposure", "seeker", "schemas", "stranger"):
        text = text.replace(f"THE {part.upper()}", f"({read(part).strip()})")
    text = text.replace("MAX_ROWS", str(MAX_ROWS)).replace("MAX_ROW_NAME_BYTES", str(MAX_ROW_NAME_BYTES))
    return text.replace("WITH SETTINGS", _SETTINGS).replace("IS OUTDATED", _OUTDATED)


class Fitness(Struct, frozen=True):
    floors: Floors
    unapplied: frozenset[Version] = frozenset()
    tokens: dict[str, str] | None = None
    """For each kind, something that changes whenever one of its keys is removed. None before any adoption."""
    unfinished: str = ""
    """Which first copy is not finished, if any."""
    misfit: str = ""
    """A row that its table cannot take, if any."""
    unfilled: frozenset[str] = frozenset()
    """The kinds of the tables that have yet to get their rows. Until then not even the writer serves any."""
    gaps: bool = False
    """A table could not take rows, so it is not as the writer left it."""
    undead: bool = False
    """A table would not let go of a deleted row."""
    outdated: bool = False
    """The database is of an earlier generation of adoptions than the journal."""
    uninstalled: int = 0
    """Changes whenever the last adoption ends, since the tokens go with it."""
    server: str = ""
    """Which one has answered."""

    @property
    def flaw(self) -> str:
        return self.unfinished or self.misfit

    def shortfall(self, floors: Floors, *, flawed: bool = False) -> str:
        """Why the tables can be neither read nor changed, if so. `flawed` says that a misfit rules them out too."""
        if self.floors.tombstones < floors.tombstones or self.floors.rows < floors.rows:
            return "This site's database is still catching up."
        return f"This site's tables are not whole: {self.flaw}." if self.unfilled or self.outdated or flawed else ""


class Description(Struct, frozen=True):
    """A table as it stands, and what has happened to it since `adopt` compared it."""

    text: str
    rekeyed: bool
    unwatched: bool
    compared_at: Version
    file: str | None


class Change(Struct, frozen=True):
    """One to a table, which a database knows only by its note."""

    noted: Version
    since: Version
    """Rows of this version or a later one have been through it."""
    file: str
    """The table's afterwards, in the database that made it."""
    rewritten: bool
    """By this change, or by an earlier one that `adopt` had not taken in."""


class Lineage(Struct, frozen=True):
    """Which column each of a table's names means at one site."""

    since: Version
    origins: dict[str, str]
    traded: bool
    """A name has passed from one column to another."""
    dropped: list[str]
    """The origins of the columns that were dropped."""
    reborn: list[str]
    """Those of them that were dropped while the site wrote, and added again."""
    excusable: bool
    """That was in a migration whose second run will be known for one."""

    def differences(self, other: "Lineage") -> list[str]:
        """The names that mean another column there, after a trade or a rebirth at either site."""
        if self.since != other.since:
            return []
        reborn = {*self.reborn} - {*other.dropped} | {*other.reborn} - {*self.dropped}
        traded = self.traded or other.traded
        return sorted(
            name
            for name, origin in self.origins.items()
            if origin in reborn or (traded and other.origins.get(name, origin) != origin)
        )


class Tables:
    def __init__(self, config: RowsConfig, database: Database) -> None:
        self._config, self.database = config, database
        self._installed = False
        self._upgraded_in = ""
        self._tries_rows_at = -math.inf
        self._life_without_strays = ""

    async def call(self, function: str, *args: object, timeout_s: float = TIMEOUT_S) -> Any:
        """Its result, which is a record if it has several parts."""
        marks = ", ".join(f"${number + 1}" for number in range(len(args)))
        return await self.database.value(f"SELECT {_SCHEMA}.{function}({marks})", *args, timeout_s=timeout_s)

    async def page(self, function: str, *args: object) -> tuple[Any, ...]:
        marks = ", ".join(f"${number + 1}" for number in range(len(args)))
        sql = f"SELECT * FROM {_SCHEMA}.{function}({marks})"
        return tuple((await self.database.fetch(sql, *args, timeout_s=6 * TIMEOUT_S))[0])

    async def installed(self) -> bool:
        return bool(await self.database.value(f"SELECT {_INSTALLED}"))

    async def is_upgraded(self) -> bool:
        """Whether it is installed, and by a release that notices changes to the tables."""
        return await self._has("changes")

    async def _has(self, relation: str) -> bool:
        return bool(await self.database.value(f"SELECT {_INSTALLED} AND to_regclass('{_SCHEMA}.{relation}') > 0"))

    async def needed_grants(self, oids: Sequence[int] = ()) -> list[str]:
        """What a superuser must run before this role can adopt those tables, or anything."""
        sql = """SELECT format('`GRANT %s TO %I`', relowner::regrole, current_user)
                 FROM pg_class WHERE oid = ANY ($1) AND NOT pg_has_role(relowner, 'USAGE')
                 UNION SELECT format('`ALTER ROLE %I BYPASSRLS`, since %s forces row security', current_user, relname)
                 FROM pg_class WHERE oid = ANY ($1) AND relforcerowsecurity AND row_security_active(oid)
                 UNION SELECT format('`GRANT USAGE, CREATE ON SCHEMA %s TO %I`, since it has a deferrable constraint',
                                     home::regnamespace, current_user)
                 FROM (SELECT relnamespace, bool_or(contype = 't') OVER () FROM pg_constraint
                       JOIN pg_class c ON c.oid = conrelid WHERE condeferrable AND pg_has_role(relowner, 'USAGE')
                       AND relnamespace::regnamespace::text !~ '^(pg_|siteswitch($|_))') own (home, needs_twins)
                 WHERE needs_twins AND cardinality($1) > 0
                   AND NOT (has_schema_privilege(home, 'USAGE') AND has_schema_privilege(home, 'CREATE'))"""
        grants = [row[0] for row in await self.database.fetch(sql, oids)]
        if not await self.installed() and (grant := await grant_for_triggers(self.database)):
            grants.append(f"`{grant}`. Only the first `adopt` needs that, for its event triggers")
        return grants

    async def end_intruders(self) -> list[str]:
        return [user for (user,) in await self.database.fetch(script("intruders"))]

    async def end_obstacles(self, *, for_failover: bool) -> list[str]:
        return [user for (user,) in await self.database.fetch(_script("obstacles"), for_failover)]

    async def install(self) -> None:
        async with self._apart() as database:
            await database.install(_script(*_SCRIPTS), _FORMAT)

    @asynccontextmanager
    async def _apart(self) -> AsyncIterator[Database]:
        """Connections that nothing else uses."""
        database = Database(self._config.primary, self._config.password, _SCHEMA)
        try:
            yield database
        finally:
            await database.close()

    @asynccontextmanager
    async def turn(self, *, alone: bool) -> AsyncIterator[None]:
        """For work that looks at both sites' adoptions and then changes this one's. Commands share a turn, and wait
        for it. An auditor takes it alone, or fails at once."""
        lock = "pg_try_advisory_lock" if alone else "pg_advisory_lock_shared"
        async with self._apart() as database:
            if await database.value(f"SELECT {lock}(21335, -23), {_KEEPALIVES}", timeout_s=_TURN_S) is False:
                raise StoreError(f"{database.name}: `adopt` or another auditor is changing what is adopted")
            yield

    async def uninstall(self) -> None:
        """Unless it has the note of a file's change that is unfinished."""
        if await self.is_upgraded() and await self.database.value(
            f"SELECT EXISTS (SELECT FROM {_SCHEMA}.true_notes n WHERE {LEAVES_WORK})"
        ):
            return
        await self.database.fetch(
            f"""DO $$ BEGIN
                    SET LOCAL lock_timeout = '200ms';
                    IF to_regproc('{_SCHEMA}.keep_twins') IS NOT NULL THEN
                        PERFORM {_SCHEMA}.keep_twins(wanted => false);
                    END IF;
                    DROP SCHEMA IF EXISTS {_SCHEMA} CASCADE;
                    INSERT INTO bookmarks VALUES ('uninstalled', pg_current_xact_id()::text)
                    ON CONFLICT (name) DO UPDATE SET value = excluded.value;
                END $$"""
        )

    async def tend(self) -> None:
        """Upgrade the schema, which a restore may have taken back, and try again the rows that did not fit."""
        if await self.installed():
            if (life := await self.database.value("SELECT life()")) != self._upgraded_in:
                await self.install()
                self._upgraded_in = life
            if (began := clock.now()) >= self._tries_rows_at:
                try:
                    await self.place_again()
                except StoreError:
                    # Arriving rows have waited behind this try, so they get the database for most of the time.
                    if (took_s := clock.now() - began) >= _RETRY_S:
                        self._tries_rows_at = clock.now() + 3 * took_s
                    raise

    async def place_again(self) -> None:
        await self._until_done("place_again")

    async def distrust_drafts(self, changed: list[str], patterns: Sequence[str]) -> None:
        """`changed` has the kinds that the old writer had changed. A schema that is yet to be upgraded noted none."""
        if await self.database.value(f"SELECT pg_relation_size(to_regclass('{_SCHEMA}.drafted'))"):
            layout = await self.layout()
            unadopted = [layout.tables[name].oid for name in layout.forgotten(patterns)]
            await self.database.toil(
                f"SELECT {_SCHEMA}.distrust_drafts($1, $2)", changed, unadopted, timeout_s=6 * TIMEOUT_S
            )

    async def drop_drafts(self) -> None:
        """A schema that is yet to be upgraded has none, and lacks the function."""
        if await self.database.value(f"SELECT EXISTS (SELECT FROM {_SCHEMA}.unplaced WHERE state = 'draft')"):
            await self._until_done("drop_drafts")
            await self.place_again()  # A draft may have held a unique value of the writer's row.

    async def _until_done(self, function: str) -> None:
        sql = f"SELECT {_SCHEMA}.{function}($1)"
        while await self.database.toil(sql, _RETRIED_AT_ONCE, timeout_s=_RETRY_S):
            pass

    async def fill(self, kind: str, attempt: Callable[[Step], Awaitable[Any]] = lambda step: step()) -> int:
        """Places the rows that the table lacks, or should have lost, and returns how many. `attempt` runs each step."""
        return sum([await self.place(kind, missing, attempt) async for missing in self.missing(kind, attempt)])

    async def missing(self, kind: str, attempt: Callable[[Step], Awaitable[Any]]) -> AsyncIterator[list[str]]:
        """For each page of heads: the rows that the table lacks, or should have lost."""
        after = None
        while True:
            after, missing = await attempt(partial(self.page, "missing_page", kind, after, _PAGE))
            if after is None:
                return
            yield missing

    async def compared(
        self, kind: str, attempt: Callable[[Step], Awaitable[Any]]
    ) -> AsyncIterator[tuple[int, list[str], list[str]]]:
        """For each page of the table: its size, the rows that differ from their heads, and those with none."""
        after, most = None, _FIRST_PAGE
        while True:
            page = await attempt(partial(self.page, "compare_page", kind, after, most))
            after, rows, size, differing, headless = page
            if after is None:
                return
            most = max(1, min(_PAGE, 4 * most, _PAGE_BYTES * rows // size))
            yield rows, differing, headless

    async def place(self, kind: str, names: list[str], attempt: Callable[[Step], Awaitable[Any]]) -> int:
        for part in batches(names, _MENDED_AT_ONCE):
            await attempt(partial(self.call, "place_names", kind, part, timeout_s=6 * TIMEOUT_S))
        return len(names)

    async def standing(self, deletes: Sequence[Intent] = ()) -> Fitness:
        if not self._installed:
            [row] = await self.database.fetch(_PRESENCE)
            if not row["installed"]:
                unfinished = "its tables have not been adopted" if row["stray"] or row["outdated"] else ""
                unapplied = frozenset(delete.version for delete in deletes)
                floors, unfilled = Floors(row[0], row[1]), frozenset(row["stray"])
                more = {name: row[name] for name in ("outdated", "uninstalled", "server")}
                return Fitness(floors, unapplied, None, unfinished, unfilled=unfilled, **more)
        try:
            row = await self._standing([from_key(d.key) for d in deletes], [d.version for d in deletes])
        except StoreError:
            was, self._installed = self._installed, False
            if was and not await self.installed():
                return await self.standing(deletes)
            raise
        self._installed = True
        kinds = sorted(row["unfinished"] + row["stray"])
        names = ", ".join(map(table_of, kinds))
        return Fitness(
            Floors(row[0], row[1]),
            frozenset(row["unapplied"]),
            json.loads(row["tokens"]),
            f"its first copy of {names} is not finished" if names else _RESTORED * row["outdated"],
            row["problem"] or "",
            frozenset(kind for kind in kinds if kind.startswith(TABLE)),
            row["gaps"],
            row["undead"],
            row["outdated"],
            row["uninstalled"],
            server=row["server"],
        )

    async def _standing(self, keys: list[bytes], versions: list[Version]) -> Record:
        """Strays are sought once in each life of the database and the schema. One that arrives later leaves a gap."""
        if life := self._life_without_strays:
            [row] = await self.database.fetch(_QUICK_STANDING, keys, versions)
            if row["life"] == life and not row["gaps"]:
                return row
        [row] = await self.database.fetch(_STANDING, keys, versions)
        self._life_without_strays = "" if row["stray"] else row["life"]
        return row

    async def unplaced(self) -> dict[Key, tuple[Version, str]]:
        """The rows that their tables cannot take, with the version and the reason."""
        sql = f"SELECT kind, name, {_SCHEMA}.head_version(kind, name), problem FROM {_SCHEMA}.unplaced"
        rows = await self.database.fetch(sql, timeout_s=6 * TIMEOUT_S) if await self.installed() else []
        return {(kind, name): (version or 0, problem) for kind, name, version, problem in rows}

    async def lost_bodies(self, key: Key) -> dict[Version, bytes]:
        """The digests of the bodies of all the key's writes that were ever lost."""
        sql = "SELECT version, digest FROM losses WHERE key = $1 AND digest IS NOT NULL"
        return {row[0]: row[1] for row in await self.database.fetch(sql, from_key(key))}

    async def survey(self) -> dict[str, Table]:
        rows = await self.database.fetch(_script("survey"), timeout_s=6 * TIMEOUT_S)
        return {row["name"]: msgspec.convert(dict(row), Table) for row in rows}

    async def unprotected(self, left_out: Sequence[str] = (), *, tables_too: bool = True) -> list[str]:
        """All that holds data which a move leaves behind, unless it is `left_out` on purpose."""
        found, patterns = await self.database.fetch(_script("holders")), (*left_out, *_EACH_SITES_OWN)
        protected = {one.oid for one in (await self.adopted()).values() if one.enforced} if found else set()
        protected |= await self._kept_sequences() if found else set()
        bare = (name for oid, name, is_table in found if oid not in protected and (tables_too or not is_table))
        return sorted(name for name in bare if not any(fnmatchcase(name, pattern) for pattern in patterns))

    async def _kept_sequences(self) -> set[int]:
        """A schema that is yet to be upgraded has none."""
        if not await self._has("loose_sequences"):
            return set()
        return {oid for (oid,) in await self.database.fetch(f"SELECT sequence::oid FROM {_SCHEMA}.loose_sequences")}

    async def sequences(self) -> dict[str, Counter]:
        found = await self.database.fetch(_script("unowned"))
        kept = await self._kept_sequences() if found else set()
        return {name: Counter(oid, problem, oid in kept, bounds) for name, oid, problem, bounds in found}

    async def keep_sequences(self, sequences: Mapping[str, int], parity: int) -> None:
        """By name, with their oids. Any other that no column owns is let go."""
        if sequences or await self._kept_sequences():
            await self.call("keep_loose", list(sequences.values()), list(sequences), parity, timeout_s=6 * TIMEOUT_S)

    async def adopted(self) -> dict[str, Adopted]:
        # The last column is missing until the schema has been upgraded.
        sql = f"""SELECT kind, relation::oid, enforced, whole, to_jsonb(a) @> '{{"copied": true}}'
                  FROM {_SCHEMA}.adopted a"""
        return {row[0]: Adopted(*row) for row in (await self.database.fetch(sql) if await self.installed() else ())}

    async def in_use(self) -> bool:
        standing = await self.standing()
        return standing.tokens is not None or bool(standing.flaw)

    async def layout(self) -> Layout:
        tables, adopted, standing, sequences = await asyncio.gather(
            self.survey(), self.adopted(), self.standing(), self.sequences()
        )
        layout = Layout(tables, adopted, standing.flaw, bool(standing.unfilled) or standing.outdated)
        layout.sequences = sequences
        if standing.tokens is not None:
            sql = f"""SELECT ARRAY(TABLE {_SCHEMA}.patterns), ARRAY(TABLE {_SCHEMA}.released),
                             ARRAY(SELECT kind FROM {_SCHEMA}.unwatched)"""
            [(layout.patterns, released, unwatched)] = await self.database.fetch(sql)
            layout.released, layout.unwatched = set(map(table_of, released)), set(map(table_of, unwatched))
            layout.changed = set(map(table_of, await self.changed()))
            layout.uncopied, layout.unprotected = await self.unprotected(tables_too=False), await self.unprotected()
            layout.uncompared = await self._uncompared()
            layout.roles = {name: Role(*rest) for name, *rest in await self.database.fetch(_script("roles"))}
        return layout

    async def _uncompared(self) -> list[str]:
        sql = f"""SELECT DISTINCT kind FROM {_SCHEMA}.adopted JOIN pg_attribute ON attrelid = relation
                  WHERE enforced AND attgenerated = 's' AND EXISTS (SELECT FROM bookmarks WHERE name = $1)"""
        return sorted(table_of(kind) for (kind,) in await self.database.fetch(sql, UNCOMPARED))

    async def mark_compared(self) -> None:
        await self.database.fetch("DELETE FROM bookmarks WHERE name = ANY ($1)", [UNCOMPARED, _HALF_MIGRATED])

    async def half_migrated(self) -> str:
        """Names the command that has succeeded at this standby, and has yet to at the writer, if any."""
        sql = "SELECT coalesce(min(value), '') FROM bookmarks WHERE name = $1"
        return str(await self.database.value(sql, _HALF_MIGRATED))

    async def note_half_migrated(self, command: str) -> None:
        await self._set_bookmark(_HALF_MIGRATED, command)

    async def changed(self) -> dict[str, bool]:
        """As `Adoptions.changed`, for this site. A table whose triggers were disabled may have changed too."""
        sql = f"""SELECT kind, rekeyed FROM {_SCHEMA}.changes
                  WHERE changed OR kind IN (SELECT kind FROM {_SCHEMA}.unwatched)"""
        rows = await self.database.fetch(sql, timeout_s=6 * TIMEOUT_S) if await self.is_upgraded() else []
        return {row[0]: row[1] for row in rows}

    async def being_defined(self) -> set[str]:
        """The kinds whose tables some open transaction holds as `ALTER TABLE` does."""
        sql = f"""SELECT kind FROM {_SCHEMA}.adopted a JOIN pg_locks l ON l.relation = a.relation::oid
                  JOIN pg_database d ON d.oid = l.database AND datname = current_database()
                  WHERE mode = 'AccessExclusiveLock' AND granted"""
        return {kind for (kind,) in (await self.database.fetch(sql) if await self.is_upgraded() else ())}

    async def descriptions(self) -> dict[str, Description]:
        sql = f"""SELECT kind, present, rekeyed, verified @> '{{"unwatched": true}}',
                         coalesce((verified->>'at')::bigint, 0), present->'storage'->>'file'
                  FROM {_SCHEMA}.changes JOIN {_SCHEMA}.adopted USING (kind)"""
        rows = await self.database.fetch(sql, timeout_s=6 * TIMEOUT_S)
        return {
            kind: Description(text, rekeyed, bool(unwatched), *rest) for kind, text, rekeyed, unwatched, *rest in rows
        }

    async def lineages(self) -> dict[str, Lineage]:
        """By kind. A schema that is yet to be upgraded has none."""
        if not await self._has("lineages"):
            return {}
        rows = await self.database.fetch(f"SELECT * FROM {_SCHEMA}.lineage_report()", timeout_s=6 * TIMEOUT_S)
        return {kind: Lineage(since, json.loads(origins), *rest) for kind, since, origins, *rest in rows}

    async def distrust_misplaced(self) -> None:
        """A schema that is yet to be upgraded noted none."""
        if await self._has("lineages"):
            await self.call("distrust_misplaced")

    async def forgotten_changes(self) -> dict[str, list[Change]]:
        return await self._changes("forgotten_changes()")

    async def arrived_changes(self) -> dict[str, list[Change]]:
        return await self._changes(f"arrived_changes({NEWER_THAN_ANY})")

    async def _changes(self, call: str) -> dict[str, list[Change]]:
        """By kind. The earliest comes first."""
        sql = f"""SELECT kind, min(version), min((body->>'first')::bigint), body->>'file',
                         bool_or(body @> '{{"rewritten": true}}')
                  FROM {_SCHEMA}.{call} GROUP BY kind, body->>'file', body->'columns' ORDER BY 2"""
        changes: dict[str, list[Change]] = {}
        for kind, *parts in await self.database.fetch(sql) if await self.is_upgraded() else ():
            changes.setdefault(kind, []).append(Change(*parts))
        return changes

    async def mark_verified(self, kind: str, description: Description, at: Version) -> None:
        """A table that has changed since it was described, or been restored, keeps its earlier version."""
        sql = f"""UPDATE {_SCHEMA}.adopted SET leads = false, verified = $2::jsonb || jsonb_build_object('at', CASE
                      WHEN {_SCHEMA}.description(relation) = $2::jsonb THEN to_jsonb($3::bigint) ELSE verified->'at'
                  END) WHERE kind = $1"""
        await self.database.fetch(sql, kind, description.text, at)

    async def note_standby(self) -> None:
        """No transaction that is open now may commit a change. None outlasts a crash, so this waits for no disk."""
        mark = f"{_SCHEMA}.note_trailing(), set_config('synchronous_commit', 'off', true)"
        await self.database.fetch(f"SELECT {mark} FROM fence WHERE NOT writable")

    async def generation(self) -> Version:
        return int(await self.database.value(f"SELECT {_BOOKMARK.format(_HELD)}"))

    async def set_generation(self, generation: Version) -> None:
        await self._raise_bookmarks({_HELD: generation})

    async def expect_generation(self, generation: Version) -> None:
        await self._raise_bookmarks({_DUE: generation})

    async def note_writing(self, first_epoch: int, last_epoch: int) -> None:
        """No other site has written in these epochs. See `own_epochs` in sql/rewrites.sql."""
        await self._raise_bookmarks({f"wrote from epoch {first_epoch}": last_epoch})

    async def releases(self) -> dict[str, Version]:
        """When each table was last let go, by kind."""
        rows = await self.database.fetch("SELECT name, value FROM bookmarks WHERE starts_with(name, $1)", _RELEASED)
        return {name.removeprefix(_RELEASED): int(value) for name, value in rows}

    async def note_releases(self, releases: Mapping[str, Version]) -> None:
        await self._raise_bookmarks({_RELEASED + kind: version for kind, version in releases.items()})

    async def _set_bookmark(self, name: str, value: str) -> None:
        sql = """INSERT INTO bookmarks SELECT $1, $2 EXCEPT SELECT name, value FROM bookmarks WHERE name = $1
                 ON CONFLICT (name) DO UPDATE SET value = excluded.value"""
        await self.database.fetch(sql, name, value)

    async def _raise_bookmarks(self, versions: Mapping[str, Version]) -> None:
        sql = """INSERT INTO bookmarks AS b SELECT * FROM unnest($1::text[], $2::bigint[]) ON CONFLICT (name)
                 DO UPDATE SET value = excluded.value WHERE b.value::bigint < excluded.value::bigint"""
        await self.database.fetch(sql, list(versions), list(versions.values()))

    async def present_numbers(self, wanted: Numbers | None) -> Numbers:
        if not await self.is_upgraded():
            return {}
        numbers: Numbers = json.loads(await self.call("present_numbers", wanted and json.dumps(wanted)))
        return numbers

    async def take_numbers(self, other: "Tables") -> None:
        """Raises the sequences above all that the other site's have reached, and takes its notes that still matter.

        A refill brings neither if the rows that carried them have since been deleted or replaced.
        """
        if await self.is_upgraded() and await other.is_upgraded():
            [(unmarked, major)] = await other.database.fetch(f"SELECT {_BOOKMARK.format(UNMARKED)}, {_MAJOR}")
            await self._set_bookmark(_OTHER_MAJOR, str(major))
            if unmarked:
                await self._raise_bookmarks({UNMARKED: unmarked})  # A refill brings the old data too.
            numbers = await other.call("all_numbers", timeout_s=6 * TIMEOUT_S)
            await self.call("take_numbers", numbers, timeout_s=6 * TIMEOUT_S)
            sql = f"""SELECT key, version, body::text FROM {_SCHEMA}.true_notes n
                      WHERE body ? 'columns' OR version <= $1 AND NOT body ? 'epoch'
                        AND (body ? 'backwards' OR {LEAVES_WORK})"""
            if notes := await other.database.fetch(sql, (await self.standing()).floors.rows):
                sql = f"""INSERT INTO {_SCHEMA}.notes SELECT k, v, b::jsonb, true
                          FROM unnest($1::bytea[], $2::bigint[], $3::text[]) n (k, v, b)
                          ON CONFLICT (key, version) DO NOTHING"""
                await self.database.fetch(sql, *zip(*notes, strict=True))

    async def pass_forgotten_draws(self, known: Numbers) -> None:
        """Before a database is admitted in a new life. A schema that is yet to be upgraded leaves no margin."""
        if await self._has("name_lock"):
            await self.call("pass_forgotten_draws", json.dumps(known), timeout_s=6 * TIMEOUT_S)

    async def set_patterns(self, patterns: Sequence[str]) -> None:
        sql = f"""WITH gone AS (DELETE FROM {_SCHEMA}.patterns WHERE pattern <> ALL ($1::text[]))
                  INSERT INTO {_SCHEMA}.patterns SELECT unnest($1::text[]) ON CONFLICT (pattern) DO NOTHING"""
        await self.database.fetch(sql, patterns)

    async def tend_sequences(self, parity: int) -> None:
        for kind, adopted in (await self.adopted()).items():
            if adopted.enforced and adopted.oid:
                await self.call("tend_sequences", kind, parity, timeout_s=6 * TIMEOUT_S)
        if await self._kept_sequences():
            await self.call("tend_loose", parity, timeout_s=6 * TIMEOUT_S)

    async def expect_copy(self, kind: str, *, observed_too: bool = False) -> None:
        """From here on, this site's first copy of the kind is unfinished. A table is enforced only once it is taken."""
        sql = f"""INSERT INTO {_SCHEMA}.adopted AS a VALUES ($1, NULL, $2, false, 0)
                  ON CONFLICT (kind) DO UPDATE SET relation = NULL, whole = false WHERE $3 AND NOT a.enforced"""
        await self.database.fetch(sql, kind, not kind.startswith(TABLE), observed_too)

    async def copy_afresh(self, kind: str, *, as_writer: bool) -> None:
        """For a kind whose bucket has changed. The writer has no record of a first copy until it is finished."""
        change = f"DELETE FROM {_SCHEMA}.adopted" if as_writer else f"UPDATE {_SCHEMA}.adopted SET whole = false"
        await self.database.fetch(f"{change} WHERE kind = $1", kind)

    async def mark_whole(self, kind: str) -> None:
        sql = f"""WITH spent AS (DELETE FROM {_SCHEMA}.befores WHERE kind = $1),
                       settled AS (DELETE FROM {_SCHEMA}.drafted d USING {_SCHEMA}.adopted a
                                   WHERE kind = $1 AND d.relation = a.relation)
                  UPDATE {_SCHEMA}.adopted SET whole = true, copied = true WHERE kind = $1"""
        await self.database.fetch(sql, kind, timeout_s=6 * TIMEOUT_S)

    async def has_rows(self, oid: int) -> bool:
        """COPY makes no plan, and so runs none of the owner's code. See adoption/tables/sql/confining.sql."""

        async def stop(_rows: bytes) -> None:
            raise StopAsyncIteration

        parts = """SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                   WHERE relkind = 'r' AND (c.oid = $1 OR c.oid IN (SELECT relid FROM pg_partition_tree($1)))"""
        async with self._apart() as database, database.session(TIMEOUT_S) as connection:
            await connection.execute("SET row_security = off")  # Under a policy, COPY is a query.
            try:
                for schema, name in await connection.fetch(parts, oid):
                    await connection.copy_from_table(name, schema_name=schema, output=stop)
            except StopAsyncIteration:
                return True
        return False

    async def orphans(self, kind: str) -> dict[str, int]:
        """For each foreign key, how many rows refer to nothing."""
        rows = await self.database.fetch(f"SELECT * FROM {_SCHEMA}.orphans($1)", kind, timeout_s=3600)
        return {row["name"]: row["rows"] for row in rows}

    async def bypasses(self) -> list[dict[str, Any]]:
        rows = await self.database.fetch(
            f"""SELECT substr(kind, 7) AS table, operation, username AS user, application,
                       sum(statements)::bigint AS statements, extract(epoch FROM max(latest))::float8 AS latest
                FROM {_SCHEMA}.bypasses GROUP BY 1, 2, 3, 4 ORDER BY 1, 2, 3, 4"""
        )
        return [dict(row) for row in rows]
