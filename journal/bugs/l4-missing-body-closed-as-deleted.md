# A missing body's line was closed as deleted during a full copy

**Found by** the simulator, in seed 505492701 at `994e3bc`.

**How it showed.** At the end, the writer lacked a current body, and no line was open for it.

**Cause.** The writer's database had been wiped. A full copy brings each key's last tombstone before its row, and a repair that ran between the two closed the line as "deleted since".

**Fix.** Every page of a repair needs its database to be whole, and in one life from start to end. Only lost writes had that check.

**Cost.** Two more small queries for each page.

**Test.** `test_a_key_is_not_taken_for_deleted_while_a_full_copy_has_brought_only_its_older_tombstone` in tests/simulation/test_replaced_databases.py.
