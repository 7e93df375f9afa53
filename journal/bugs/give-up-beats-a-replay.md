# A give-up removed a key whose newer write was about to be replayed

**Found by** an independent check of the core, as a lead from reading the code. The simulator showed it.

**How it showed.** A file's head had lost its body at both sites, and a failover had stranded its next upload, which was whole. The rejoin's replay failed for a passing reason, and the operator ran `--give-up-on`. That removed the key, and the replay then met a delete. The upload was not served again.

**Cause.** Lost writes and missing bodies are repaired side by side, and the removal did not look for the key's other findings.

**Fix.** A head is not rolled back or removed while a later lost write of its key is open. The repair of that write, or the next pass, does it if it is still needed.

**Cost.** One more query for each key that is given up.

**Test.** `test_a_key_is_not_given_up_beneath_a_write_that_can_be_replayed` in tests/simulation/test_interrupted_giving_up.py.
