# `abort` said that it had ended a switch that went ahead

**How it showed.** The drill `aborted-switches`, with pages carried and on a busy machine, failed `planned_switch`. `abort` exited 0 with "is being aborted, before any fence. west is the writer". No data was harmed.

**Cause.** `abort` looked at the journal's state, asked the scribes, and looked again. The switch opened its epoch between the two looks, which takes only about 0.15 s.
The second look asked only whether some move had overtaken the switch's check, and took the switch itself for that move.

**Fix.** Each look first asks whether this switch has moved the writer. A scribe's word that it reached its opening counts too, since a later move can replace it in the state.

**Test.** `test_an_abort_that_a_switch_outruns_is_not_done` holds the question back until the writer has moved, or moved and come back. Both cases failed before.
