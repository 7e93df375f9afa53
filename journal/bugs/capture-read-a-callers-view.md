# Any table's owner ran code as the harness, through `capture`

**Found by** an independent check of the gateway and adopted tables.

**How it showed.** A trigger with no `REFERENCING` clause made `capture` read the caller's temporary view `old_rows`.

**Cause.** The bare name fell through to `pg_temp`. Reading the code showed the reverse too: a transition table named `pending` hid the harness's own from `capture` and `queue_first`.

**Fix.** The harness's schema has views named `old_rows` and `new_rows`, which only raise an error. Both functions name every other table with its schema. Looking the trigger up instead would have trusted an old snapshot.

**Cost.** None.

**Test.** `test_no_name_or_setting_of_a_caller_s_leads_the_harness_to_its_code`, in tests/stores/test_planted_code.py.
