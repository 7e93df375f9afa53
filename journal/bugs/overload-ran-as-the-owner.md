# Another role's overload ran as a table's owner

**Found by** an independent check of the rights of adopted tables.

**How it showed.** A role that could only insert into a table, and create in `public`, made `public.to_jsonb(text)`. At its next commit that ran as the table's owner, and read the owner's other tables.

**Cause.** The harness runs its statements under the application's search path, for the sake of the owner's functions. An exact overload there wins over PostgreSQL's own function or operator.

**Fix.** The path leaves out each schema in which a role that lacks the owner's rights has overloaded one of PostgreSQL's names. A snapshot of `REPEATABLE READ` hides a newer overload, so at that level the path also leaves out wherever the committing role may create. Qualifying each name would have missed the operators.

**What is left.** An overload that commits between that look and the statement's parsing is not seen. Nor is one of a name that only the owner's functions use, which runs in the owner's own sessions too.

**Test.** `test_another_role_s_overload_does_not_run_as_a_table_s_owner`, in tests/adoption/test_access.py.
