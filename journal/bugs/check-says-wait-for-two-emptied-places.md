# `check` said to wait for keepers that could never vote

**Found by** an independent check of the operator's tools, beside K200.

**How it showed.** The standby's and the witness's keepers both started on empty disks. The site was down, and `check` said to start the keepers and wait.

**Cause.** The advice knew only of silent places, and of one doubtful disk.

**Fix.** If every place answers and only one remembers anything, `check` names the failover that goes on alone. That stays the operator's choice, since the two emptied places may have held a later epoch.

**Cost.** None.

**Test.** `test_check_names_the_way_out_when_both_other_places_have_lost_their_keepers_disks` in tests/simulation/test_old_disks.py, which also follows the advice.
