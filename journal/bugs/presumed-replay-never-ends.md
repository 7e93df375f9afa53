# The finding of a presumed write that had been replayed never ended

**Found by** the simulator, in seed 310269 with `--lose-data`.

**How it showed.** After several restores, `rejoin` and `reconcile --give-up-on` both left one finding open for good, with "nothing can say how the first try ended".

**Cause.** A presumed write is confirmed to no client, and its replay keeps that mark. If the finding did not end in the pass that made the replay, the next pass was answered as a client would be, and took that for a failure.

**Fix.** A replay that finds its request remembered, and the key at that version or a later one, is told that version. Clients still get 504.

**Cost.** Two queries for such a replay.

**Test.** tests/simulation/test_presumed_replays.py.
