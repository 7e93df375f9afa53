# A lost put that an earlier release had acknowledged read as its older version

**Found by** the simulator's checker, once it held reads to [the rule for lost keys](../lost-keys.md).

**How it showed.** A restore or a failover lost the put. It was listed as `maybe_lost`, and its key was served as it had been before.

**Cause.** The rule took a put with no outcome for unacknowledged. Releases up to 0.5.0 did not wait for the outcome.

**Fix.** A client's put from before `State.confirms_from` may have been acknowledged.

**Cost.** Such a key is unavailable until it is repaired, written again, deleted or given up, even if the put had never committed.

**Test.** `test_puts_that_only_the_database_knew_of_are_fetched_or_listed` in tests/simulation/test_incarnations.py, and `test_such_a_put_s_key_is_unavailable_until_it_is_replayed` in test_outcomes.py beside it.
