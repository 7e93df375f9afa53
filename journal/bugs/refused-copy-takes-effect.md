# A copy took effect after its resend was refused

**Found by** a reading of [the fix for resent copies](resent-copy-and-completion.md).

**How it showed.** One gateway had read a copy's source, and had not stored it yet. The source was deleted. The resend reached another gateway, which answered `NoSuchKey`. The first try then made the file.

**Cause.** Two tries took turns only within one gateway. The database knew of a try only once it had committed.

**Fix.** Before a resend gets 404 or 412, its idempotency key is [barred](../one-authority.md#a-refusal-is-recorded). That holds for puts, deletes and completions too.

**Test.** `test_a_copy_whose_resend_another_gateway_refused_has_no_effect` in tests/adoption/test_gateway_files.py, tests/simulation/test_bars.py and model/bars.pml.
