# `place replace` missed a wrong password for the guest's stores

**Found by** an independent check of [where the features meet](../checks/where-the-features-meet.md).

**How it showed.** The guest took the seat, and the writer could then not reach its standby's stores.

**Cause.** The writer's processes log in to a site's stores only once it has a seat, and the command looked only for secrets that were missing.

**Fix.** The writer's controller reads from each of the guest's stores first, with its own secrets and addresses.

**Cost.** The command takes a few more round trips. A wrong secret that only another of the writer's machines has is still missed.

**Test.** `test_no_site_gets_a_seat_while_the_writer_cannot_log_in_to_its_stores` in tests/simulation/test_seats.py.
