# `conflicts show` called two writes the same though their data differed

**Found by** an independent check of the operator's tools.

**How it showed.** Two puts of a file had the same body and other `data`. No form of the command showed the stranded data.

**Cause.** Each side was the row's data or its body, and never both.

**Fix.** A side that is a body also has `data`, which the command and the console compare.

**Cost.** None.

**Test.** `test_files_that_differ_only_in_their_data_are_shown_to_differ` in tests/api/test_console.py. The command was checked on a lab.
