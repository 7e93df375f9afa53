# K168: no command named views, sequences and large objects that stay behind

**Found by** an independent check of the SQL gateway.

**How it showed.** A switch said that none was lost. Then a materialized view served a deleted row, a free sequence repeated, and a large object was gone.

**Cause.** The search for what is not copied looked only at tables.

**Fix.** It finds these too. If `adopt.tables` matches one, `adopt` needs attention and a switch is refused until it is left out. If not, the switch goes ahead and names what has stayed behind, since the operator has not asked for it to be copied.

**Cost.** Such a deployment must add them to `leave_out`.

**Test.** `test_what_cannot_be_copied_is_named_and_refuses_a_switch_unless_it_is_left_out` in tests/adoption/test_left_out.py.
