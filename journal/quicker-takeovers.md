# Quicker takeovers, left out for now

[This patch](variants/quicker-takeovers.patch) settles a deposed primary's writes sooner, stops asking a replaced scribe, and replaces a crawling one whatever its rhythm. It also has the matrix of failing nodes, as measured with it.
A frozen primary then stopped its shard's writes for 1.7 s in three runs on a quiet machine. Without it that took 3.0 to 3.2 s, on a busy one.

It is not in the product, because with it the simulator's seed 155 fails `progress`. After keepers reboot, lines for puts that never committed appear to block the repair of two lost writes. The patch probably only exposes that, which is a known issue.
Seeds 112 and 186 each listed a replaced write as damage at steps on the way, and neither is traced. Those three come first.
