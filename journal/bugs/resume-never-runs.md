# Requests stayed held

**Found by** an independent check of the commands (K207).

**How it showed.** `resume` did not run after a rehearsal's controller restarted, or the new site died just after it opened.

**Cause.** Only the operation's own task owed it.

**Fix.** A rehearsal's successor runs it, and so does the other site, from the unfinished record. That site does not take the operation over, since its guess would replace the true outcome.

**Cost.** `resume` may run more than once.

**Test.** `lose_a_rehearsal_s_controller` and `lose_the_new_site_before_it_releases`, in tests/simulation/test_pause_hooks.py.
