# A watermark that landed just after a wipe hid it

**Found by** the simulator, in seed 810040014, once a move was held to the bodies of a store that had been wiped before it. It has not been shown on real stores.

**How it showed.** The standby's content store was wiped, and nothing was copied again. A failover 4 s later called its report complete, and listed a page without its body only once the stores had been compared.

**Cause.** The auditor reads the watermark inside the store, and then writes a newer one. The wipe fell between the two, so the empty store had the newest watermark.
The auditor did see that its token had gone, but took that for another bucket with a watermark of its own.

**Fix.** A store that has lost the token which this auditor wrote, while its watermark has not gone back, is checked in full.

**Cost.** None. If the auditor restarts within that second, or the store is restored to a copy that has the token, the scrubber is still the first to notice.

**Test.** `test_a_wipe_is_noticed_though_a_watermark_lands_just_after_it` in tests/simulation/test_changed_stores.py.
