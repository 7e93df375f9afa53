# One silent shard took the whole report away

**Found by** an independent check of the console (K216).

**How it showed.** With one shard frozen, Report and Conflicts showed only an error. And a page's line did not name the file that it lacked.

**Cause.** Each read of the findings needed every shard. A line records only the stores at fault.

**Fix.** The controller first asks which shards answer. The totals leave the others out, name them, and are marked incomplete. Lists do so only if asked, as by the console, and an export never does. A page of lines, and `explain`, look up what a dangling key waits for. A later check found two more: the report of damage still asked the silent shard for its bookmarks, and plain `report` asked for an export and ended `unknown`. Both now give the other shards' totals and exit 5.

**Cost.** One more query to each shard for a report. A frozen shard delays the answer by its timeout.

**Test.** `silence_a_shard`, `test_one_silent_shard_does_not_take_the_whole_report_away`, `test_a_line_names_the_file_that_its_page_waits_for` and `test_the_other_shards_lines_are_shown_beside_a_silent_one`.
