# A rejoin served a row with another write's file

**Found by** an independent check of the fixes for missed rows.

**How it showed.** A site that went on alone had missed a transaction that replaced a row's file, and then edited that row. The rejoin kept the row as a conflict and replayed the file, so the site's own row was served with the other write's bytes. Also, if both sites saved a file under one name, settling that conflict left both rows with one of them.

**Cause.** The repair of a file knew nothing of the transaction that had replaced it. And a site that had gone on alone took a name for free because it had not heard of it.

**Fix.** Before it replays a file, the repair reads the notes of the missed rows that have not been restored. A file that one of them names becomes a conflict too, and is unavailable until an operator chooses. The notes of a row's earlier missed writes count as well.

While the journal has a void range, Django's storage gives each model's field a name with a random ending, as it does for one that is taken. So the two sites' files get different names, and there is nothing to settle.

| Option | Verdict |
| --- | --- |
| Replay the file, and withhold it while the row's conflict stands. | With `--keep current`, the row would have the other's bytes after all. Not built. |
| Leave the file's finding open. | Each such rejoin would end `needs_attention`, and nothing would end the finding after `--keep current`. Not built. |
| **Make the file a conflict.** | Chosen. |

An application that chooses its own names, through the S3 gateway or the guard, can still save two files under one. Its site [cannot know](../lost-keys.md) that the name is taken, and nothing says which rows name it.

**Cost.** One more conflict for the operator. One read of the missed rows in each pass of a repair, if there is one shard and a void range. Longer names until the rejoin.

**Test.** `test_a_row_that_cannot_be_replayed_is_not_served_with_the_missed_transactions_file` and `test_a_site_that_went_on_alone_vouches_for_no_name_until_the_rejoin`, in tests/simulation/test_missed_files.py, and `a_field_takes_no_name_that_a_missed_row_may_have`, in tests/adoption/answering.py.
