# An audit after an upgrade found one stray body

**Open, and not traced.**

**Found by** one run of the whole suite, at a load of 76 on 32 threads.

**How it showed.** `test_it_is_stopped_amid_an_emergency_and_repaired_by_todays_code[0.5.0]` ended with an audit that listed one `orphan`: a body that no row at either site names. Every read, report and conflict that the test had checked was right, and the audit left nothing open.

**Cause.** Unknown, since the lab's disks were gone. One guess is a copy that landed after its body's first sweep. The audit does not count a body as leaving while its next sweep is still ahead.

**What was tried.** Seven more runs passed, six of them while nodes were stopped at random for up to 0.4 s. The test is as strict as it was, and now prints the audit's lines when it fails.
