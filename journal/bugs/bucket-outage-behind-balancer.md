# With the blob store down, the balancer sent page edits in a circle (K110)

**How it showed.** An edit was redirected 20 times though the web process took it. With the standby away too, page reads failed.

**Cause.** `/writable` and `/readable` fail for any store. The balancer then gave the write to the other site, which sent it back.

**Fix.** The balancer [falls back on checks that need no store](../balancer.md), and answers 503 to a redirect that leads back to itself.

**Cost.** Each web process is listed in more backends.

**Test.** tests/deploy/test_both_sites.py.
