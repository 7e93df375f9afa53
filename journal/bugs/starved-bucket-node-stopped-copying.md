# One starved node of a bucket stopped its cell's copying

**Found by** the fourth run at the full size.

**How it showed.** A host took 69% of one of a cell's three Garage machines, and that cell fell five minutes behind on files. It caught up within 15 s once the machine was switched off.

**Cause.** Inferred, since that machine is gone. The node answered every probe, so it got a third of the uploads. Their lateness passed for an overloaded store, and the auditor narrowed its window and rested between requests.

**Fix.** A node whose uploads take over 0.2 s, and four times as long as the quickest node's, is asked last for 30 s. That has not run beside a real starved Garage node.

**Cost.** It gets a few slow uploads each time that it is tried again.

**Test.** `test_a_node_that_answers_but_is_far_slower_is_given_few_uploads`, in tests/stores/test_endpoints.py.
