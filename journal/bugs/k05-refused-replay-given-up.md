# A short refusal of writes made `--give-up-on` destroy stranded writes

**Found by** an independent check of switches, failovers and repairs.

**How it showed.** The scribe was down for ten seconds as the repair began. Up to 900 of 1,000 pages that the site held were given up.

**Cause.** A replay that failed and a body that no site has gave the same answer.

**Fix.** A failed write leaves its finding open, and the command names the failure.

**Cost.** The command may have to be run again.

**Test.** `test_a_refused_replay_is_not_given_up` in tests/simulation/test_custody.py.
