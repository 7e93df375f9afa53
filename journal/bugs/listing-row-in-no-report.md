# A page that listed a lost file was in no report

**Found by** an independent check of the core, on labs with two shards.

**How it showed.** The page answered 503, and no line named it, in two ways.

- A rejoin replayed a file and ended the page's line. The replay was lost in a second failover, whose verified report listed only the file.
- A restore after a failover lost the edit of a file that a newer page listed. A give-up that came while the stores were being compared again left the page at 503 for good.

**Cause.** The walk through the rows' links was left out when a report had only lost writes, since the report checks the rows of its own window. But a lost replay is listed by older rows. And a give-up relied on the failover's comparison, which judges no row that is newer than the failover.

**Fix.** The links are walked whenever the report or `damage` has an open line. A give-up always walks them up to the present.

**Cost.** After a failover that lost writes and no body, `stores_verified` waits for one more pass over the rows. So does a give-up that comes before the stores are verified.

**Tests.** `test_a_report_lists_an_old_row_whose_file_has_been_lost_again` and `test_giving_up_finds_a_row_that_was_written_since_the_failover_and_lists_a_lost_write` in tests/simulation/test_lost_links.py.
