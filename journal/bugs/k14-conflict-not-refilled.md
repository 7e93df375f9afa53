# A conflict's body was lost when the two buckets were replaced in turn

**Found by** an independent check of faults that the project's records had only reasoned.

**How it showed.** `--keep stranded` said that both sites had lost it.

**Cause.** Copies and scrubs walk only the heads.

**Fix.** The leading controller checks each conflict's row and body at both sites whenever a store has a new life or incarnation, and once an hour, and copies what one lacks.

**Cost.** The conflicts' bodies at the standby are read across the link once an hour. `audit` does not look at them.

**Test.** `test_a_conflict_outlives_both_buckets` and `test_a_conflict_outlives_both_databases` in tests/simulation/test_custody.py.
