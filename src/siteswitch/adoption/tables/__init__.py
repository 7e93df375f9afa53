"""Adopted tables inside their database. The rules are in sql/."""

import siteswitch.stores.postgres  # noqa: F401  The adapter and these modules import each other, and it must begin.
