# A failover was done, and its `after` hook was never told the writer

**Found by** an independent check of the armed failover.

**How it showed.** The witness dropped out for 3 s as a turn of hooks began, or a failover took effect after its command had ended `unknown`. The hook that moves the traffic got a null `writer`, did nothing, and counted as passed.

**Cause.** A hook's result said only that it had run.

**Fix.** The result records the writer that the hook was told of, and the hook is owed until that is the true one. After a move, each turn waits for a quorum, for up to 30 s in all. A move that still owes a hook ends `needs_attention`, and the leading controller runs the hook once two places answer, unless a later move has come. Waiting alone would only have moved the gap, since a failover must answer within five minutes.

**Cost.** Each turn of hooks asks the keepers first, which takes a round trip. A hook may run twice.

**Test.** `test_an_after_hook_waits_until_the_writer_is_confirmed` and the two after it, in tests/simulation/test_armed.py.
