# A page that was saved before its file was served while that file was lost

**Found by** a recorded check of Lorewiki's clients under faults.

**How it showed.** The file answered 503 after a failover, and the page 200. So did a page whose file had been deleted and uploaded again.

**Cause.** A link to an absent key got version 0, and every check skipped it for good. So they did a link that a delete had covered.

**Fix.** Under [the one rule](../one-rule-for-links.md) such a link asks for no version, but its key must not be lost or lack its body. Held copies keep the hashes of all their links, so notices reach them.

**Cost.** The first read of a page also looks up the absent keys that it lists, and is unavailable while their shard is.

**Test.** `test_a_page_is_unavailable_and_reported_while_a_later_upload_of_its_file_is` and `test_the_simulator_misses_each_safeguard`, in tests/simulation/test_link_rule.py.
