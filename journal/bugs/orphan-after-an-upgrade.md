# An audit after an upgrade found one stray body

**Found by** two runs of the whole suite, at loads of 76 and about 85 on 32 threads.

**How it showed.** `test_it_is_stopped_amid_an_emergency_and_repaired_by_todays_code[0.5.0]` ended with an audit that listed one `orphan`: a body that no row at either site names. Every read, report and conflict that the test had checked was right, and the audit left nothing open.

The second time the test named it: the body of a trial write, which is always refused, made by the failover just before the lab was killed.

**Cause.** This is inferred, since the lab's disks were gone. The standby's sweeper removed only what it found, unless the key had been deleted. A refused body that Cassandra still held as a hint was not found, and landed later.
The writer's removal should have followed it, but a kill loses the hints of the last ten seconds.

**Fix.** The standby leaves to the writer only a body beneath its key's head. It removes any other, found or not, and the late body loses to that removal.

**Cost.** One more removal for most refused writes. A refused body that a later write has overtaken is still left to the writer, and then to the next day's sweep.

**A wrong guess.** We first suspected a rejoin's copy, and 21 reruns did not show it.

**Test.** `test_a_refused_body_that_reaches_the_standby_after_its_sweep_does_not_stay`, in tests/simulation/test_sweeps.py. The upgrade's test is as strict as it was.
