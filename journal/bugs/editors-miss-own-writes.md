# Behind the standby's balancer, editors could not see their own writes

**How it showed.** In Django, 0 of 10 logins held, and 1 of 10 edits showed.

**Cause.** The balancer sent each write to the writer, and the next read to the standby.

**Fix.** Whoever has written [reads from the writer](../balancer.md).

**Cost.** Those reads cross the link, and get 503 while no site writes.

**Test.** tests/deploy/test_both_sites.py.
