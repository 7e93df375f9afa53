# K90: a restarted controller forgot that its site's guards had died

**Found by.** An independent check of faults that the project's records had only reasoned.

**How it showed.** A switch to a site with no live web process was `done`.

**Cause.** The roll of guards was kept only in memory.

**Fix.** The controller keeps one guard's name in the database. This was mended in the work that followed 0.4.0, before
the bug was listed.

**Cost.** None.

**Test.** tests/simulation/test_dead_parts.py,
`test_a_controller_that_restarts_still_knows_that_the_guards_have_died`.
