# One frozen shard takes the whole report away (open)

**Found by** an independent check of the console (K216).

**How it showed.** Report and Conflicts showed nothing while one shard was frozen, and the banner blamed the applying of deletes. A page whose file was missing was called "a row without its body", and the file was not named.

**Cause.** A report's counts and lines are read from every shard, and fail if any does. A finding does not record which link is broken. The banner is untraced.

**Fix.** Only the words for such a page are mended.

**Cost.** None.

**Test.** `test_one_silent_shard_does_not_take_the_whole_report_away`, an expected failure. It covers only the list of unsettled reports.
