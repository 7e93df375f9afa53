"""The relational store and the casebook, on PostgreSQL 16, 17 or 18."""

from siteswitch.stores.postgres.casebook import PostgresCasebook
from siteswitch.stores.postgres.rows import PostgresRows

__all__ = ["PostgresCasebook", "PostgresRows"]
