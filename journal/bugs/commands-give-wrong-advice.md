# `check`, `status` and a dry run gave wrong advice

**Found by** a review of the project's own records (L46 to L49, L51 and L53).

**How it showed.** `check` passed a hook that can never run, and a hook's URL with no scheme. It said to start a database that was being refilled, blamed a setting for a dead replica, and did not mention that Patroni may be waiting for a peer. A failover's dry run said that a site which had just died still took writes.

**Cause.** Each piece of advice had been written for one cause of its symptom.

**Fix.** `check` names both kinds of hook, and the advice covers the other causes. The dry run no longer asserts what it cannot know.

These stay as they are, since each breaks no promise:

- An abort waits for a running `pause` hook, for up to half of `--max-pause-s`. A hook that is cut short [may take effect after the `resume`](hook-outlives-its-controller.md).
- `--max-pause-s 61` is taken as 60, which keeps the limit that was asked for. The help now says so.
- A switch's dry run can pass in the seconds before a hung database shows. The switch itself aborts.
- `--keep stranded` is refused on a key that a give-up removed, since that [may hide a user's delete](conflict-shows-absence-wrongly.md).

**Cost.** `check` now needs attention for such a hook.

**Test.** `test_check_names_a_hook_that_can_never_run`. The URL and the changes of wording have none.
