"""Creates a schema, or brings one that an earlier release made up to date.

The scripts in sql/ describe today's schema. An existing one gets the migrations that it lacks, from
sql/migrations/SCHEMA.NUMBER.sql, and then every function and view anew. The table `format` has one row:

- `version` rises only when earlier releases can no longer use the schema. They then refuse it.
- `migrations` and `release` say who upgraded it last, so that an older process never takes it back.
- `digest` is that of the functions, views and grants.

Either way, other roles are then left with only what the scripts grant them.
"""

import functools
import hashlib
import itertools
import re
from importlib import metadata, resources
from importlib.resources.abc import Traversable

_SQL = resources.files(__package__) / "sql"
_STATEMENT = re.compile(r"^(?=(?:CREATE|ALTER|INSERT|DROP|GRANT|REVOKE) )", re.MULTILINE)
_TABLE = re.compile(r"^CREATE TABLE (\w+)", re.MULTILINE)
_REPLACEABLE = re.compile(r"CREATE (?=FUNCTION|PROCEDURE|VIEW)")
_IS_TRUSTED = "pg_catalog.pg_has_role(nspowner, current_user, 'MEMBER')"
STRANGER = f"""(
    SELECT pg_catalog.format(
        'its schema %s belongs to the role %s, whose code siteswitch would run. If that role made it, drop it. '
        'If a restore gave it away, give it and all that is in it back to %s',
        nspname, pg_catalog.pg_get_userbyid(nspowner), current_user)
    FROM pg_catalog.pg_namespace
    WHERE nspname OPERATOR(pg_catalog.~) '^siteswitch(_tables|_casebook)?$' AND NOT {_IS_TRUSTED} LIMIT 1)"""
"""SQL for why a schema of the harness's name is not its own, or null. It finds nothing by the search path."""


def is_own(schema: str) -> str:
    """SQL for whether the schema that this expression names exists, and is the harness's. Anyone could have made it."""
    return f"EXISTS (SELECT FROM pg_catalog.pg_namespace WHERE nspname = {schema} AND {_IS_TRUSTED})"


def script(*names: str, folder: Traversable = _SQL) -> str:
    return "\n".join((folder / f"{name}.sql").read_text(encoding="utf-8") for name in names)


@functools.cache
def vetting(shard: int | str, shards: int | str) -> str:
    scripts = (file.read_text(encoding="utf-8") for file in _SQL.iterdir() if file.is_file())
    tables = sorted(name for text in scripts for name in _TABLE.findall(text))
    added = [
        (schema, number, name)
        for schema in ("siteswitch", "siteswitch_casebook")
        for number, sql in enumerate(_migrations(schema), 1)
        for name in _TABLE.findall(sql)
    ]
    lists = {"tables": ", ".join(map(repr, tables)), "added": ", ".join(map(repr, added))}
    return script("vetting").format(shard=shard, shards=shards, **lists)


def _migrations(schema: str) -> list[str]:
    files = (_SQL / "migrations" / f"{schema}.{number}.sql" for number in itertools.count(1))
    return [file.read_text(encoding="utf-8") for file in itertools.takewhile(lambda file: file.is_file(), files)]


def _release() -> list[int]:
    return [int(part) for part in re.findall(r"\d+", metadata.version("siteswitch"))[:3]]


@functools.cache
def if_outdated(schema: str) -> str:
    """A query for the schema's name, which gives no row unless an earlier release upgraded it last."""
    return f"""
        SELECT '{schema}' FROM {schema}.format, jsonb_to_record(to_jsonb(format)) s (migrations int, release int[])
        WHERE (coalesce(s.migrations, 0), coalesce(s.release, '{{}}'))
            < ({len(_migrations(schema))}, ARRAY{_release()})"""


@functools.cache
def installer(schema: str, definitions: str, format_: int) -> str:
    """One statement, and so one transaction, which changes nothing if the schema is current or of another format."""
    statements = _STATEMENT.split(definitions)
    rights = f"{script('closing')};\n" + "".join(each for each in statements if each.startswith("GRANT "))
    code = "".join(each.replace("CREATE", "CREATE OR REPLACE", 1) for each in filter(_REPLACEABLE.match, statements))
    definitions, code = f"{definitions}\n;{rights}", f"{code}\n;{rights}"
    digest = hashlib.sha256(code.encode()).hexdigest()
    migrations, release = _migrations(schema), _release()
    steps = "\n".join(
        f"IF stored.migrations < {number} THEN EXECUTE $migration$ {sql} $migration$; END IF;"
        for number, sql in enumerate(migrations, 1)
    )
    current = f"{len(migrations)}, ARRAY{release}"
    stamp = f"""
        ALTER TABLE format ADD IF NOT EXISTS migrations integer, ADD IF NOT EXISTS release integer[],
                           ADD IF NOT EXISTS digest text;
        UPDATE format SET migrations = {len(migrations)}, release = ARRAY{release}, digest = '{digest}';"""
    return f"""
        DO $install$ DECLARE stored record; stranger text; is_new boolean; wait_ms integer := 100; BEGIN
            PERFORM pg_advisory_xact_lock(21335, -6);
            SELECT {STRANGER}, NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = '{schema}') INTO stranger, is_new;
            IF stranger IS NOT NULL THEN
                RAISE '%', stranger;
            END IF;
            IF NOT is_new THEN
                SELECT version, coalesce(migrations, 0) AS migrations, coalesce(release, '{{}}') AS release, digest
                INTO stored FROM jsonb_to_record((SELECT to_jsonb(format) FROM format))
                    AS (version integer, migrations integer, release integer[], digest text);
                IF stored.version <> {format_}
                    OR (stored.migrations, stored.release) > ({current})
                    OR (stored.migrations, stored.release, stored.digest) = ({current}, '{digest}')
                THEN
                    RETURN;
                END IF;
            END IF;
            -- Commits queue behind a wait for a lock, so the installer gives way and tries again. A new schema too can
            -- lock tables that are in use, for its triggers. An application's transactions may overlap, and then only
            -- a wait that is longer than they are outlasts them all.
            LOOP
                BEGIN
                    PERFORM set_config('lock_timeout', wait_ms::text, true);
                    IF is_new THEN
                        CREATE SCHEMA {schema};
                        CREATE TABLE format AS SELECT {format_} AS version;
                        EXECUTE $definitions$ {definitions} $definitions$;
                    ELSE
                        {steps}
                        EXECUTE $code$ {code} $code$;
                    END IF;
                    {stamp}
                    RETURN;
                EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
                    PERFORM pg_sleep(wait_ms::float8 / 1000::float8 + random() / 2::float8);
                    wait_ms := least(2 * wait_ms, 3200);
                END;
            END LOOP;
        END $install$"""
