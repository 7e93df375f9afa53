# Two false alarms after a restore (open)

**Found by** the simulator, in two runs of fresh seeds at `47b0925`. Both were stopped after 280 s on a busy machine, so we do not know how many seeds had ended.

**How they showed.** In seed 710700029, east's rows were restored at 8 s. At 47 s west's database of one shard restarted, and was taken to have gone backwards, which it never had.
In seed 710710000 with `--lose-data`, west's rows were restored just after it had acknowledged a put. `damage` lists that put as lost, though it had arrived, and was read from then on.

**Cause.** Not traced. Neither seed lost a write or served a wrong one.

**Fix.** None yet.

**Test.** `test_a_restore_raises_no_false_alarm` in tests/simulation/test_seeds.py, which is expected to fail. It is not strict, since a seed replays exactly only on one commit.
