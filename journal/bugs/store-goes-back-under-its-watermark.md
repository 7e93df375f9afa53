# A body store went back unnoticed while its watermark was being written

**Found by** reasoning about [store states](../store-states.md), and then shown in the simulator.

**How it showed.** The standby's bucket was restored between the reading and the writing of its watermark. It stayed verified, and lacked five files.

**Cause.** The write put back the only sign of the restore.

**Fix.** The store keeps a second copy, which the watch reads and writes after the first. A restore can be hidden by one write, but then shows in the other copy, and the watermark is taken back to that.

**Cost.** Two more small calls a second to each body store, for each shard.

**What stays open.** A store that is restored within a second, to a snapshot less than a second old, and fails no call meanwhile, has both copies right. Only the bodies themselves show that. Catching it before the watermark moves would take a second look at every body after the copy is written, and so twice the reads and a second more of lag. A real store that is restored stops answering, and any failed call has that second checked again. The scrubber finds the rest.

**What was tried.** Each auditor followed the journal once more, and gave every new body to the mender as soon as the store had the watermark that covers it. A snapshot that lacks a body is then older than that watermark, so a restore shows in one or the other.
In the simulator the test below then passed, and so did 27 tests near it. With 200 pages and 200 files, the writer's reads of bodies rose from 554 to 954, and the standby's from 954 to 1,354: one more whole read of each body at each site.

It was not kept. It only shortens the wrong answer, since the watermark still covers the body until the second look, a second or two later. It was never run on real stores, and the auditors' reads already starve a writer whose Cassandra is short of processor.

A second attempt looked again only in a switch. The new site's scribe handed each cell's watermarks from before the drain to the controller, and `done` waited for a drain of every body above them. [The patch](../variants/second-look-at-a-switch.patch) is kept. Each simulated switch below met one restore with no outage, to a snapshot 0.3 s old, between 0.5 s before its order and 0.95 s after it.

| Switches of 8 that were done without a body | Without the second look | With it |
| --- | --- | --- |
| Bare puts | 5 | 1 |
| Carried puts, the default | 3 | 3 |

It was not kept. A restore just before the order lies beneath those watermarks. And carried bodies may be stored after the opening, so the second look is itself their first, and a restore can follow it. Moving the last look only moves the moment. It would also have made every switch read more from its slowest store.

**Test.** `test_a_store_that_goes_back_just_as_its_watermark_is_written_is_refilled` in tests/simulation/test_store_states.py. Only its restored case fails without the fix. A store can drop a body after any check, so the rest is a limit and no bug. `test_a_body_that_a_restore_took_within_a_second_of_its_snapshot_is_found_missing_and_copied_back` shows that reads stay right, and that a read or a switch brings the body back. `test_no_switch_opens_without_a_body_that_a_restore_took_within_a_second_of_its_snapshot` is expected to fail.
