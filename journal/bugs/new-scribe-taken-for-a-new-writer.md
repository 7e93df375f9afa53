# A new scribe between a migration's two runs made the second undo edits

**Found by** an independent check of spare scribes and standbys.

**How it showed.** A migration replaced a column at the writer, the scribe restarted, pages were edited, and the site was lost. After the other site's run and `adopt`, both sites had the earlier text, and nothing was listed.

**Cause.** `follow_columns` took every epoch after the migration's for the new writer's own, but each new scribe opens one too. `put_back_inherited` and `written_since` had the same bound. A file's note that no row could carry also stopped counting at the next epoch.

**Fix.** The database records the epochs in which its site has written. The fence notes each as it opens, and the auditors note the whole stretch from the journal, which covers a restore and a database that 0.7.0 left. All four places ask which site wrote a version. The revisions could not say that, since a refill brings a site's own rows back as arrivals.

**Cost.** One bookmark for each epoch.

**Test.** `test_a_new_writer_s_run_keeps_what_the_old_one_wrote_under_a_later_scribe` and the one after it, in tests/adoption/test_migrations.py. The fixture of tests/adoption/test_second_runs.py replaces the scribe too.
