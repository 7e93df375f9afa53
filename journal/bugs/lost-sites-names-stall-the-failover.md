# A lost site's host names stalled the failover

**Found by** an independent check that gave a lab host names, and let the writer's hang for 10 s, as they do when its name servers are lost with it (K230).

**How it showed.** The failover opened no writes in 270 s. Losing the standby that way could stop the writer too.

**Cause.** Each try at a connection looked its name up on the event loop's few shared threads. A look-up cannot be cancelled, so tries at the lost site filled them, and connections within the surviving site waited behind those.

**Fix.** Each name has [a look-up of its own](../host-names.md). The same script's failover now ends in 1 s.

**Test.** `test_a_node_is_reached_by_name_while_a_lost_sites_name_hangs`, in tests/test_names.py, once for each client that may be calling the lost site.
