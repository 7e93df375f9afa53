"""The application's tables that the harness does not copy, so that a move leaves their rows behind."""

from collections.abc import Sequence
from fnmatch import fnmatchcase

from siteswitch.stores.postgres.tables import Tables

_EACH_SITES_OWN = ("django_migrations",)
_TABLES = """
    SELECT c.oid, CASE WHEN nspname = 'public' THEN '' ELSE nspname || '.' END || relname
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'p') AND NOT relispartition AND nspname !~ '^(pg_|information_schema$|siteswitch($|_))'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))"""
"""An extension's tables are not the application's."""


async def unprotected(tables: Tables, left_out: Sequence[str]) -> list[str]:
    """Those that are neither adopted nor `left_out` on purpose."""
    found, patterns = await tables.database.fetch(_TABLES), (*left_out, *_EACH_SITES_OWN)
    protected = {one.oid for one in (await tables.adopted()).values() if one.enforced} if found else set()
    bare = (name for oid, name in found if oid not in protected)
    return sorted(name for name in bare if not any(fnmatchcase(name, pattern) for pattern in patterns))
