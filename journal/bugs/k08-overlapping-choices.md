# Two overlapping choices on one conflict both ended `done`

**Found by** an independent check of faults that the project's records had only reasoned.

**How it showed.** The report said that the current write was kept, and both sites served the stranded one.

**Cause.** Each order read the conflict, acted and then recorded, with nothing between them.

**Fix.** An order first claims the conflict, by raising its finding's rank in the writer's casebook, where the first of two wins. A claim whose order has ended is taken over once its write has an outcome. A lock in the process would not do, since a site may have several controllers.

**Cost.** Two more calls to the database and one to the other site for each choice.

**Test.** `test_of_two_choices_at_once_one_is_refused` in tests/simulation/test_custody.py.
