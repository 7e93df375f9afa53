# Any login could have the harness's function compiled with its own types

**Found by** following up an independent check of [the deputies](../deputies.md), which had shown that a session keeps a compiled function's types.

**How it showed.** A role made a temporary domain named `text`, with a check, and called `plpgsql_validator` on siteswitch's public functions. Its check then ran as the harness, on PostgreSQL 16, 17 and 18.

**Cause.** PL/pgSQL finds its variables' types once in each session, as it compiles a function. A call does that under the function's own search path, but the validator does it under its caller's, and later calls use the result.

**Fix.** Each function that others may call names those types with their schemas. The test fails for one that does not.

**Cost.** None. While a dump is being restored, anyone may call the other functions too, until the restore reaches their grants.

**Test.** `test_no_function_of_the_harness_s_can_be_compiled_with_a_caller_s_types`, in tests/stores/test_planted_code.py.
