# The fourth climb

One run at the full size. Its question was written before its machines were started.

**Question.** [The third climb](third-climb.md) passed with carried puts, so its stall lost hardly anything, and its machines were lost between two switches. Forwarded uploads, the armed failover and much else have changed the code since.
Does the code that ships keep every promise at the full size, when the stall's 60,000 writes are really lost and repaired, and a switch is under way as 1% of the machines go?
What do [the comparison's cursor](../comparing-by-stretches.md) and the quicker check and drain gain there? Only forty full cells on real machines have a sickest cell, and every one of these waits for it.

**Where it leaves the defaults.** A stall loses writes only if they are not carried, and every process must have the same `carry_bytes`. So the whole run has `carry_bytes = 0`, and no put is carried or forwarded.
