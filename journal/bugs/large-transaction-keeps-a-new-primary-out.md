# One large transaction made a database's takeover last minutes

**Found by** a design review.

**How it showed.** In the simulator, the shard served nothing for 139 s.

**Cause.** A new primary is admitted once every older intent has a fate, and the scribe gave a large transaction all the time that its rows could need.

**Fix.** The scribe at once settles a transaction from before the takeover that has no place, since it cannot have committed.

**Cost.** None.

**Test.** See `test_a_transaction_with_no_place_does_not_keep_a_new_primary_out`, in tests/simulation/test_acknowledgements.py.
