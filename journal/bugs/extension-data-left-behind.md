# A switch left an extension's data behind, and said that nothing was lost

**How it showed.** An extension kept the user's rows in a table of its own. No pattern of `adopt.tables` matched it. `adopt`, `check` and `status` never named it, and after a switch the new writer had none of its rows.

**Cause.** The list of what holds data passed over every member of an extension. It passed over foreign tables too, though some wrappers keep their rows on the database's own disk.

**Fix.** Neither is exempt. Each is named, and refuses a switch until it is adopted or left out. Naming only the tables that an extension marks with `pg_extension_config_dump` would have trusted each extension's author to mark them all.

**Cost.** A database with PostGIS needs `spatial_ref_sys` in `adopt.tables` or `adopt.leave_out`.

**Test.** The last one in tests/adoption/test_left_out.py.
