# K161: `adopt --observe` stopped every write on a hardened database

**Found by** an independent check of what the code assumes of PostgreSQL.

**How it showed.** Where default privileges kept PUBLIC from executing functions, each write through the gateway got 42501.

**Cause.** The schema relied on PostgreSQL's default grants.

**Fix.** The installer sets every right itself.

**Cost.** None.

**Test.** `test_default_privileges_neither_open_the_schema_nor_stop_the_application` in tests/adoption/test_access.py.
