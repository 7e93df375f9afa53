# The standby called rows lost on a deposed primary's word

**Found by** an independent check of database takeovers (K126).

**How it showed.** The writer undid acknowledged puts until `reconcile`.

**Cause.** With no auditor answering, the standby read the other site's database directly, and believed an absence.

**Fix.** Before it records a loss, it compares the floor that came with the answer to the journal's, and looks for a new primary if that is behind. A floor of 0 is still believed, or two restored databases would wait for each other.

Dozens of other calls read the other site's database directly, and several act on an absence: the repair, the scrubber's removal of strays, the release of losses and the rejoin. So the adapter now holds each such connection against each incarnation that the journal announces. It refuses a server that is still admitted in an earlier one.

**Cost.** The standby's rows wait until it has found the new primary.

**Test.** `test_no_row_is_called_lost_on_a_deposed_primary_s_word`, in tests/simulation/test_acknowledgements.py. Also `test_the_other_site_s_deposed_primary_answers_no_call_once_its_successor_is_announced`, in tests/stores/test_deposed.py.
