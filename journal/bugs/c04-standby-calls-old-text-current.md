# C4. The standby's console labelled an old text "Current"

**Found by** an independent check of the console in Chromium, on 0.4.0.

**How it showed.** With rows stalled, a conflicted page was edited. The standby's console compared the stranded write with the text before that edit.

**Cause.** A controller reads its own site's stores. The commands ask the writer's, and the console cannot.

**Fix.** At the standby the column is headed with that site's name, under a warning that it may trail. A choice was already refused if the writer had a later version.

**Cost.** None.

**Test.** `test_the_standby_does_not_call_its_own_copy_current` in tests/api/test_console.py.
