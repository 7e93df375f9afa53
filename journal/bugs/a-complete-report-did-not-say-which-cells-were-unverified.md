# A failover's stores were not compared in five minutes, and its report did not say where

**Found by** both runs at the full size (N50).

**How it showed.** `stores_verified` came after 22 minutes in one run, and had not after 19 in the other. Until then the report said only that it might grow, though most cells had long been compared.

**Cause.** The comparison narrowed to three requests, slept beside a repair, and waited for starved nodes. The report read none of its cursors.

**Fix.** [The comparison runs without those brakes](../comparing-in-five-minutes.md). The report has `unverified_shards`, and its summary names them.

**Cost.** Reads are slower while it runs, and a repair no longer goes first.

**Test.** `test_it_neither_waits_nor_repeats_itself_for` and `test_a_cell_whose_store_is_back_goes_on_before_the_others_have_ended`, in tests/simulation/test_comparing.py.
