# Any login ran code as the harness, by a key that never yielded

**Found by** an independent check of the gateway and adopted tables.

**How it showed.** A role with no grant named its temporary table in the setting `siteswitch.yielding`. The table's check then ran as the superuser.

**Cause.** `restore_added_keys` believed that setting, and added a primary key unconfined. PostgreSQL evaluates a table's checks to do so.

**Fix.** What has yielded is kept in `pending`, and only adopted tables yield. Every such `ALTER TABLE`, that of `--add-keys` too, is confined unless its table is proved plain.

**Cost.** See [the design](../proving-plain.md#what-it-costs).

**Test.** `test_no_name_or_setting_of_a_caller_s_leads_the_harness_to_its_code`, in tests/stores/test_planted_code.py.
