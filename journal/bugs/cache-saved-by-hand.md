# A cache node that was saved by hand came back with evicted entries

**Found by.** A review of the project's own records.

**How it showed.** A real Redis with `save ""` was given `SAVE`, an eviction and a restart. It served the evicted entry.

**Cause.** Reads compared the server's run with the stored one only if the node's settings said that it kept files, since that took a script.

**Fix.** A connection leads to one run. So the adapter asks for its id once, and each read fetches the stored id with its entries. No setting is looked at.

**Cost.** One more key in each read. Nodes that keep files are spared the script.

**Test.** `test_a_node_that_restarts_from_its_file_serves_nothing_that_was_evicted`, in tests/stores/test_valkey.py.
