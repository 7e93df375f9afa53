# A refused move named the fenced site as the writer

**Found by** an independent check of the commands (K202).

**How it showed.** The manual's DNS hook was told of the site that was cut off.

**Cause.** Hooks and outcomes took the nearest keeper's state.

**Fix.** They name a writer only if a quorum answers.

**Cost.** `writer` can be null, and hooks outside the pause wait up to a second for the keepers.

**Test.** `refuse_a_move_at_a_site_that_is_cut_off`, in tests/simulation/test_pause_hooks.py.
