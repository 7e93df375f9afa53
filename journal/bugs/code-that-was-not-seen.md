# Four kinds of an owner's code were not seen as code

**Found by** an independent audit of who can run code as the harness.

**How it showed.** An operator's negator, a cast that `JSON_ARRAY` calls, `satisfies_hash_partition` and a trigger's `WHEN` clause each ran as the harness.

**Cause.** `is_code` listed the ways to reach code, and `silence` spared any trigger that called `capture`.

**Fix.** plain.sql lists the nodes, functions, operators, types and triggers that are safe, and all else is confined.

**Cost.** See [the design](../proving-plain.md#what-it-costs).

**Test.** `test_no_table_s_code_runs_as_the_harness`, in tests/stores/test_planted_code.py.
