# After an upgrade in an emergency, lost keys were served from the cache

**Found by** an independent check of the operator's tools.

**How it showed.** A site of 0.6.0 failed over with losses, and was upgraded with its findings open. Each lost key that had been read under 0.6.0 was still served as its older version, or as not found. `explain` called it unavailable, and `audit` found nothing. Lost keys that nobody had read answered 503.

**Cause.** Readers now assume that no cache vouches for a lost key, and never fill one. Earlier releases did fill them, and the stores keep running through an upgrade. The upgrade test took the whole lab down, which emptied its caches.

**Fix.** A node's place, which is stored with its mark, now names the rules under which it was filled. So today's processes see no mark on a node that an earlier release filled, and the auditors empty it, as they do when the list of nodes changes.

A new tag in each entry would have made `audit` report every old one as stale. A new prefix would have left them in memory for up to a day. Evicting only the lost keys would need a record that it had been done on every node before any read.

**Cost.** The site starts with cold caches after this upgrade. That was not timed.

**Test.** `test_a_node_that_a_release_may_have_filled_with_lost_keys_is_not_believed` in tests/stores/test_valkey.py, for each release. The check's own script now gets 503 for all four keys.
