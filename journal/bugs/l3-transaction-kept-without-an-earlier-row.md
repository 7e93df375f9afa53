# L3: a transaction was kept without a row of an earlier one

**Found by** the simulator, with seed 505491432.

**How it showed.** On 0.4.0, east lost power just after the first epoch opened. A later failover back to it said that its database lacked transactions, and kept later ones without them.

**Cause.** By the trace, east could open none of west's transactions, though it had never been restored. 0.4.0 stored the first sealing key at the other site before its own, so the likely cause is that east died between the two. The promotion then went on past the gap, as in K60.

**Fix.** The work that followed 0.4.0 had already mended both. The seed fails on 0.4.0 and passes since, though the changed code also makes it run differently.

**Cost.** None.

**Test.** `test_a_site_that_dies_as_it_shares_the_first_key_can_open_what_the_other_seals_with_it` and `test_tables_that_lack_a_transaction_beneath_later_ones_serve_nothing_until_it_is_back_or_given_up` in tests/simulation/test_transactions.py.
