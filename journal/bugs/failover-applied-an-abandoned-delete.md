# A failover applied an abandoned delete to its client's later put (K275)

**Found by** the recorded check, and an independent check of lost disks.

**How it showed.** A web process was frozen with a delete in its socket. The client gave up, and put the page again through another. The first process woke, and the site was lost within a round trip. The page answered 404, and no line named the put.

**Cause.** The guard looked for a hang-up only once the delete had its version, and then withdrew it. A failover applies a delete that has no safe refusal.

**Fix.** The guard looks before each attempt at an intent too. That alone leaves a delete that stalls between the look and the scribe. So the guard first notes the newest put that the scribe has told it of, and sends that with the delete. The scribe numbers the delete only if its key has had no put since, and otherwise the guard looks again. So no put that follows a hang-up lies beneath the delete, and a failover has nothing to keep for an operator. `model/hang_ups.pml` checks this, with scribes that change or forget.

An [earlier try](../last-wrong-answers.md#the-hung-up-delete) made the delete conditional in the database. It had to wait for every open put of its key, and starved at 60 puts a second. This one waits for none: its window is one call within the site. In the simulator, at 200 puts a second of one key, each of ten deletes ended within 0.5 s.

Both new fields are trailing ones, which 0.7.0 ignores. Under a scribe of 0.7.0 only the look applies.

**Cost.** The scribe keeps the newest put of up to 20,000 keys. A delete that races a put of its key takes one more call within the site.

**Test.** `test_a_failover_applies_no_abandoned_delete_to_a_later_put` in `tests/simulation/test_waves.py`, which also takes each safeguard out.
