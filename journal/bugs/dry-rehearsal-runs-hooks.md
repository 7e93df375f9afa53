# A rehearsal's dry run held requests

**Found by** an independent check of the commands (K209).

**How it showed.** The API's `dry_run` ran `pause` and `resume`.

**Cause.** Each caller had to remember the rule.

**Fix.** `fire` itself runs nothing in a dry run.

**Cost.** None.

**Test.** `rehearse_as_a_dry_run`, in tests/simulation/test_pause_hooks.py.
