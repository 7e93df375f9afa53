# The modes of constraints

**Problem.** The guard runs the application's deferred triggers before it reads the rows, with `SET CONSTRAINTS ALL IMMEDIATE`. That forgets what the application has set by name, so work that those triggers queued ran at the wrong time. An invoice's total came to 65 where plain PostgreSQL gives 70. The server shows those modes to nobody.

**Options.**

1. **Note each statement.** The gateway and Django did so in 0.6.1, and a function parsed the notes with regular expressions. It missed a function, a `DO` block and a program's own connection.
2. **Run the rounds by name, and never say ALL.** To defer a constraint again, one must still know whether it was deferred.
3. **Twins.** A name stands for every constraint of that name in its schema. So a trigger of the same name, on a table of ours in that schema, always has the same mode. One insert fires the immediate ones, and a savepoint takes it back.

We built 3. Foreign keys and unique constraints get twins too, since a deferred trigger's statements are checked by them.

`adopt` and the auditors at first raced to make the table, and the loser ended `needs_attention`. They now take turns. And `REVOKE ALL ON ALL TABLES` stopped every commit that needed a twin. Such a commit now goes on without, and an auditor makes the table anew.

**Cost.** A database that has a deferrable trigger gets an empty table in each schema with a deferrable constraint. A commit that may have queued such a trigger makes one insert for each of those schemas, in each round. We did not time it.

**Limits.** An auditor makes a twin within a second of its constraint. Until then, and in a schema where the harness may not create a table, the mode is the declared one or that of `ALL`.

**Test.** `test_deferred_triggers_run_as_at_a_plain_commit` in tests/adoption/test_like_postgres.py. The random applications of test_differential.py now set names inside `DO` blocks.
