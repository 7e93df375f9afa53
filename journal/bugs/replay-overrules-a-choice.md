# `rejoin` overruled the last choice on a conflict

**Found by** an independent check of the fixes for lost writes, on a lab.

**How it showed.** `--keep stranded` was done at a writer that could not reach the standby, and that writer was then lost. After the failover the conflict was still listed, and `--keep current` ended `done`. The rejoin then replayed the first choice. Both sites served the stranded text, while the line said that the current write was kept.

If the first order was refused instead, the rejoin brought the settled conflict back into the list. And two different choices had the same rank, so each site's casebook kept its own for good.

**Cause.** The first choice's write is a lost write like any other, and its replay did not look at how the conflict had ended since. A finding's rank counted claims, and a refused order claims and lets go, so its finding ranked above the other site's end.

**Fix.** A choice now outranks every claim, and every choice of an earlier epoch (`choose` in protocol/findings.py). The rank stays in the field that release 0.4.0 keeps and compares. A lost write that carries the request of a choice ends as `removed` once that conflict is `discarded`.

**Cost.** None.

**Tests.** tests/simulation/test_choices.py.
