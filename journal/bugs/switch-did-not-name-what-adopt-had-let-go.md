# A switch did not name a sequence that `adopt` had just let go

**Found by** one run of the test suite.

**How it showed.** An `adopt` left a sequence out that had been kept, and a switch followed at once. Its result named the other things that stayed behind, but not the sequence. The next switch named it.

**Cause.** The switch took that list from the controller's survey, which was from before the `adopt`. It dropped what had been adopted since, and added nothing.

**Fix.** After its check, a switch that leaves anything behind also asks its own site's database what is unprotected now.

**Cost.** About five more queries in such a switch. They come before its pause, but within that of a way back.

**Still open.** A switch whose survey names nothing goes by the survey, and says that no write was lost. It has no test.

**Test.** `test_what_cannot_be_copied_is_named_and_refuses_a_switch_unless_it_is_left_out`, in tests/adoption/test_left_out.py. Without the fix it fails only if no survey comes between the two commands.
