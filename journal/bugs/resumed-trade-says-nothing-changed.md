# A `place replace` that had shared the seat ended as `refused`

**Found by** the drill `troubled-move`, with `--repair`, on e0c9c319 with the drill mended.

**How it showed.** The writer lost its power while the seat was shared. Its next scribe gave the seat back, and its next controller took the order over. That ended with "Nothing changed", since the power cut had left open findings. The manual promises `aborted`, and a trade that has begun has also disarmed any armed failover.

**Cause.** A resumed trade made its first checks again, and passed their refusal on.

**Fix.** Once the trade has begun, such a refusal ends it as `aborted`. Any order about places that has begun, and finds that the writer has moved, ends as `unknown`.

**Test.** `test_a_trade_that_is_taken_over_and_cannot_begin_again_is_aborted_and_not_refused`, in tests/simulation/test_seats.py.
