# A burst on a thin link stopped writes for good

**Found by** an independent check of the system at its limits, on 759d12a5.

**How it showed.** At 4 Mbit/s, 800 pages that each list 1,000 files were saved at once. Every write still got 503 after 90 s, while `status` said that writes were up. A failover with 2.6 MB of losses sent 47 MB in 94 s, and never opened.

**Cause.** The scribe gave each append 2 s, and then queued every unsafe entry again behind its first copy. Once they needed over 2 s to cross, no answer was ever in time. A keeper's pull, a read from a far keeper and a promotion's decisions had fixed timeouts too.

**Fix.** Those calls now last while their peer lives, and no entry is sent again while a copy is on its way: see [slow is not dead](../slow-is-not-dead.md). A failover waits for a keeper that is still fetching the entries that it missed. `status` asks the scribe, and says so if its records are not reaching a second place. In one run each, the first write after the burst was taken at once, and the failover opened after 7 s, having sent 2.6 MB.

**Cost.** A dead peer ends such a call after 3.5 s, where the timeouts were 1.5 to 2.5 s. Writes are refused while over 16 MiB have been unsafe for half a second.

**Test.** tests/simulation/test_thin_links.py, and model/appends.pml.

**Elsewhere.** A rejoin's reads of voided entries, the copying of findings between the sites and a keeper's mending had fixed timeouts on pages of any size too. They also last while their peer lives. The test of that, in the same file, leaves out the mending.
