# Puts to a waiting shard stalled the other shards' writes

**Found by** an independent check of carried puts, on a lab (K150).

**How it showed.** After a failover without one shard, each put to it took 12 s to get 504, and the healthy shard's writes took up to 18 s.

**Cause.** The scribe recorded no outcome for that shard, even of its own new intents. Each refusal then held one of the guard's shared calls for 10 s.

**Fix.** Only the old site's intents are left to the promotion.

**Cost.** None.

**Test.** `test_a_put_to_a_shard_that_a_failover_left_behind_is_refused_without_a_long_wait`, in tests/simulation/test_lost_keys.py.
