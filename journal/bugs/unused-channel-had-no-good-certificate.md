# Puts failed between the replacing of a certificate and of its key

**Found by** an independent check of the fixes to secrets.

**How it showed.** With only `node.pem` replaced, a switch was `done`, and the new writer's carried puts then got 503.

**Cause.** Each channel made its TLS context at its first use, so one that was new had no last good context.

**Fix.** It borrows the process's first context until the files fit.

**Cost.** Such a connection lacks its channel's name for traffic shaping, and is not compressed.

**Test.** `test_a_channel_that_is_first_used_while_the_files_are_in_mid_copy_uses_the_last_good_ones` in `tests/test_network.py`. It asserted the failure before.
