# K170: invoice numbers and negative ids repeated after a switch

**Found by** an independent check of the SQL gateway.

**How it showed.** Every invoice got the number 2027202700. In another table, the new writer drew negative ids that were taken.

**Cause.** The standby took any value made of digits for a number that its sequence must pass, and ignored numbers below 1.

**Fix.** A sequence follows only the other site's sequence, whatever its sign. Keys are looked at only if the column's default is the bare `nextval`.

**Cost.** None measured.

**Test.** `test_a_sequence_goes_on_from_its_own_value_after_a_switch` in tests/adoption/test_like_postgres.py.
