# `conflicts resolve --all` discarded conflicts that its prompt had not counted

**Found by** an independent check of the core, and by one of the operator's tools. The command had not been released.

**How it showed.** The prompt said that one conflict would be settled. Before the operator answered, a `rejoin` made twenty more. The command then discarded all 21, and
the twenty stranded writes that nobody had seen were erased at both sites. It also ran none of the hooks that are configured for `resolve`.

**Cause.** The order named no set of conflicts, only a filter, and listed them afresh when it ran. An epoch would not have bound it, since a rejoin makes conflicts within one.

**Fix.** The command, its route and its buttons are gone. It was half built, and a whole one would have to carry every key and version that was confirmed.

**Cost.** Many conflicts take one command each, as in 0.4.0.

**Test.** None can show it now. `tests/cli/test_on_lab.py` settles its 42 conflicts one by one, and expects the same results.
