# Behind haproxy-gateway.cfg, the standby's cache served deleted pages

**Found by** two independent checks, of applications and of what the code assumes of other software.

**How it showed.** After each reload of HAProxy, and just after a switch, some requests went to the standby. They filled its cache, and later ones were served from it after the page had been deleted.

**Cause.** HAProxy takes a server to be up until its checks have failed. And nothing evicted at the standby.

**Fix.** Both. The file has a backend for each site, and uses neither while both seem to write. A new connection first waits 0.4 s for the checks, then and after each start. That wait is in TCP mode, since HAProxy 2.6 does not delay a request that is complete. And the standby's gateways empty its cache whenever their lease brings news, which a delete does at once.

Turning the fenced user off at the standby would have been simpler, and would have stopped an application that runs there.

**Cost.** New connections wait 0.4 s just after a reload. An application at the standby keeps nothing in its cache for more than a quarter of a second.

**Test.** `test_the_standby_gets_no_request_after_a_start_or_a_reload` and `test_neither_site_gets_a_request_while_both_seem_to_write`, in tests/deploy/test_haproxy_gateway.py, and `test_the_standby_s_cache_admits_the_application_and_keeps_nothing`, in tests/adoption/test_gateway.py.
