# K49. `adopt` skipped an object whose name was once deleted, or that both sides wrote

**Found by** an independent check of scenarios drawn from public bug reports, and by one of adopted tables and Django, on 0.4.0.

**How it showed.** Old code uploaded a file under a name that the guard, or `adopt` itself, had deleted. `adopt` said `done` and the file read 404. `--remove` then erased the only copy. A file that the guard had
written three times was passed over in the same way, and after the first copy no clash was looked for at all.

**Cause.** The copied object's ETag was lost when its revision was retired, and `adopt` assumed that the object was still that one.

**Fix.** The ETag stays on record, and `adopt` records its own deletes. An object that differs from the record is copied if the guard has not changed the file, and is otherwise named, in every run.
See [the decision](../originals.md#the-etag-outlives-the-revision).

**Cost.** A row for each such file, kept for good.

**Tests.** `test_a_file_that_old_code_deletes_and_uploads_again_is_copied`, `test_files_that_both_wrote_are_all_named_and_left_alone` and `test_one_database_that_has_lost_the_etags_gets_them_from_the_other` in tests/adoption/test_bucket_changes.py.
