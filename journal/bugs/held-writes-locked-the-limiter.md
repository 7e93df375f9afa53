# A switch's hold locked the limiter shut

**Found by** a study of runs with writes of real sizes.

**How it showed.** For the last 4.4 s of a hold, every new write got 503 beside idle stores. The switch reported a pause of 0.07 s, and nothing of the hold.

**Cause.** A held put already had its place in each store's limiter. After one refusal the limiter admits only as many as were lately answered, and the held ones outnumbered those for as long as the hold lasted.

**Fix.** A put takes its places once it has passed the hold. A switch's result gives the hold's length as `held_seconds`. It has always counted toward the limit.

**Cost.** None.

**Test.** tests/simulation/test_held_writes.py.
