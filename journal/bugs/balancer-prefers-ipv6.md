# The balancer failed every request if a name had an IPv6 address too (K111)

**How it showed.** The web process listened on IPv4 alone. Also, a check got only 250 ms to connect, and a probe by `OPTIONS` got 405.

**Cause.** HAProxy's resolver prefers IPv6, it limits a check's connection to `inter`, and it probes with `OPTIONS` unless told otherwise.

**Fix.** `resolve-prefer ipv4`, and `inter 1s` with 250 ms for a server that is failing or down. The probes take `OPTIONS`.

**Cost.** A dead server is noticed after up to 1.25 s, not 0.5 s. Retries cover that time.

**Test.** tests/deploy/test_both_sites.py. The time to connect has no test, since loopback cannot delay a handshake.
