# The keys at risk left out the pages that list one

**Found by** an independent check of the operator's tools (K213).

**How it showed.** `status` said that up to 1 key would be lost, and 40 pages then answered 503.

**Cause.** The journal did not say which keys a put lists.

**Fix.** An intent has a hash of each listed key. A recent put counts if it lists a key that is at risk.

**Cost.** Up to 5 bytes of journal for each link. A page that lists an older, safe version counts too.

**Test.** `test_the_keys_at_risk_include_the_pages_that_list_one`, in tests/simulation/test_lost_keys.py.
