# A refused replacement's bytes stayed under their staged name

**Found by** an independent check of the ways in (K134).

**How it showed.** The writer was cut off during a replacement, which got 503. Both sites went on serving its bytes as `.siteswitch-…-scan.png`, even after the file was deleted.

**Cause.** The request tried once to discard the staged file. No note had committed, so no auditor knew of it.

**Fix.** A staged file is marked in its row, and its transaction holds an advisory lock on its name. The writer's auditor discards one whose lock is free and that no note names, provided that the database has every note. This covers a process that dies, too.

**Cost.** One index scan a second for each kind of file. What releases up to 0.6.0 left staged has no mark, and stays.

**Test.** See `an_auditor_discards_a_staged_file_only_once_its_transaction_is_refused`, in tests/adoption/answering.py.
