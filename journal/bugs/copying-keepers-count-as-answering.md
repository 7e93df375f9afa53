# `status` listed a place whose keepers were still copying

**Found by.** A review of the project's own records.

**How it showed.** An emptied witness was under "Places answering" though it could not vote. Only a warning said so.

**Cause.** Any keeper that answered was counted.

**Fix.** A keeper counts only once it votes.

**Cost.** None.

**Test.** `test_a_place_whose_keepers_are_still_copying_does_not_count_as_answering`, in tests/simulation/test_looking.py.
