# One dead database at the new site paused every cell for 45 s

**Found by** [simulated switches of forty cells](../the-drain/sick_site.py) in which three machines lose power at the fence.

**How it showed.** A primary of the new site lost power just after the fence. The switch aborted cleanly, but only when its 45 s had run out, and no cell took a write meanwhile.

**Cause.** A share asked whether its database was still there only once it held every write, and it retried the last rows for ever. A share that had to begin again for another's sake, or at
another auditor, retried its first look for ever too. Neither wait could end well, since a replica that takes over ends the switch anyway.

**Fix.** After the fence, a share that has waited for a second asks its database, and a first look that fails counts as a doubt. Both then have the 3 s of any store that is out of sight.

**Cost.** A database that hangs for over 8 s behind the fence now aborts the switch, as it already did when it had no rows left to take. The pause was 7 s in the same simulated case.

**Test.** `test_no_cell_waits_out_the_allowed_pause_for_a_database_that_has_died` in `tests/simulation/test_sick_cells.py`.
