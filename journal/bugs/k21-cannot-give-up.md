# A writer whose database went back could not give up on a site that was gone

**Found by** an independent check of switches, failovers and repairs.

**How it showed.** The command needed attention every time, and the shard stayed down.

**Cause.** It verified the stores before it abandoned the site. That needs a whole database, which waited for that site.

**Fix.** It abandons first.

**Cost.** None.

**Test.** `test_a_writer_that_went_back_can_give_up_on_a_site_that_is_gone` in tests/simulation/test_custody.py.
