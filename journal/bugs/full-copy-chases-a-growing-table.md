# A full copy chased a growing table for ever

**Found by** an independent check, on a lab.

**How it showed.** A site rejoined on empty disks while an adopted table got about 35 rows a second, with rising keys. Its 20,000 revisions were copied in seconds. The copy was still 1,000 rows behind the writer four minutes later. Nothing was lost.

**Cause.** The copy ended only at an empty page of keys. And each row that had changed since the copy began cost a call across the link, four at a time, or 50 rows a second.

**Fix.** The copy ends at its first short page, since every key that existed at its start has then been seen. The earlier revisions of a whole page take two calls.
The first alone would still have chased a table that gains over 50 rows a second, whose pages are all full. Skipping newly inserted rows would have left those that are inserted and then changed.

**Cost.** `Rows` has one more method, `versions_of`.

**Test.** `test_a_full_copy_ends_though_rows_keep_coming_behind_its_last_key`, in tests/simulation/test_full_copy.py, fails without the fix.
