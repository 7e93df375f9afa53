# `adopt --remove` brought back a file's old bytes

**Found by** an independent check of the clients and Django, as a lead from reading the code.

**How it showed.** A Django process died just after committing a file's replacement, so a staged file stood in for it. `adopt --remove` let go of the last table, and the storage gave the old bytes again beside the new rows.

**Cause.** The note that names the staged file is in the tables' schema, which goes with the last adoption. Only an adopted bucket's replacements were finished first.

**Fix.** The schema stays while such a note's staged file exists.

**Cost.** The empty schema stays until the file is changed or deleted, and `adopt --remove` is run again.

**Test.** `test_a_replacement_whose_process_has_died_outlasts_the_last_adopted_table` in tests/adoption/test_removal.py.
