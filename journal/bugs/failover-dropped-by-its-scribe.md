# A failover whose scribe restarted as it sealed was taken up by nobody

**Found by** an independent check of the core, on a lab.

**How it showed.** No site took writes, and the command waited for four minutes.

**Cause.** The controller waited for some scribe to make records safe again. But the journal still named the old site as the writer, so no scribe of the new one had a reason to open an epoch.

**Fix.** The controller that checked the order gives it to a scribe again, if none that answers has it and the journal shows no move since the check. After that the failover is not refused on a scribe's word, since a keeper may hold the first opening.

**What stays.** A controller that has taken the operation over does not do this, nor does `--accept-backup`. Run the command again.

**Test.** tests/simulation/test_restarted_seizure.py.
