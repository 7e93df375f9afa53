# A check that names a tenant stalled the standby, and a failover

**How it showed.** A table had `CHECK (tenant = current_setting('app.tenant'))`, and 3,000 tenants each committed a row while the standby's auditors were stopped. After 90 s the standby had none of the rows, and had held over 30,000 locks. In one run a failover then opened no writes.

**Cause.** Rows are placed under the settings that they were written under, by a statement that is confined to the owner's rights. Confining makes and drops a schema, a view, a function and a materialized view, whose locks last until the commit. It ran once for each set of settings: 3,299 locks for 100 tenants, against 131 for one.

**Fix.** The loop over the settings runs inside one confined call. A row whose placing runs out of memory or of locks is now listed as not fitting, like any other. That error used to end the whole transaction, at each try of a failover.

**Result.** In one run on a busy machine, the standby had all 3,000 rows 4 s after its auditors' start, with at most 130 locks seen. Rows that share their settings still take the direct statement, since a first version copied every image once more.

**What was not built.**

- Setting the tenant for each row inside one `MERGE` depends on the order in which the plan evaluates things.
- Listing the rows as waiting whenever their placing is cancelled would bound every wait. But a process that stops cancels its calls too, so a healthy site would list rows as `dangling`.

**What is left.** Locks and functions that never return were [mended later](../obstacles-at-the-standby.md). Resolving conflicts still confines a statement for each row.

**Test.** The tests of tenants and of a row that exhausts the standby, in tests/adoption/test_placing.py.
