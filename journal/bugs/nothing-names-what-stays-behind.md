# K168: no command named views, sequences and large objects that stay behind

**Found by** an independent check of the SQL gateway.

**How it showed.** A switch said that none was lost. Then a materialized view served a deleted row, a free sequence repeated, and a large object was gone.

**Cause.** The search for what is not copied looked only at tables.

**Fix.** It finds these too. Once anything is adopted, a switch is refused for each of them, and for each table that is not adopted, until it is in `leave_out`. If `adopt.tables` matches one, `adopt` needs attention too.
The first fix refused only for what a pattern matched, so a table that the operator had overlooked still stayed behind. With nothing adopted, the switch goes ahead and names them.

**Cost.** Such a deployment must add them to `leave_out`.

**Test.** `test_what_cannot_be_copied_is_named_and_refuses_a_switch_unless_it_is_left_out`, and the test after it, in tests/adoption/test_left_out.py.
