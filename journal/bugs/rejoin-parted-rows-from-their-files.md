# A rejoin replayed a transaction's files and left out its rows

**Found by** an independent check of the clients and connectors.

**How it showed.** A site that went on alone had missed a request that replaced a file and updated its row. After the rejoin, both sites served the old row with the new bytes, or with no file.

**Cause.** Missed transactions were replayed only if one had deleted a row. Files are keys of their own, and are always replayed.

**Fix.** A transaction's note that it deletes or replaces a file counts as a delete, so each missed transaction that fits is replayed. One whose row has been changed since still stays a conflict while its files are replayed.

**Cost.** None.

**Test.** `test_a_rejoin_replays_the_rows_of_a_transaction_whose_files_it_replays`, in tests/simulation/test_missed_files.py.
