# After a failover, a resent upload was acknowledged and stored nothing

**Found by** an independent check of the core, on a lab.

**How it showed.** Files trailed rows, the writer died, and a client resent an upload whose row had arrived. It got 200 with the first try's version, while the file read as 503. After `reconcile --give-up-on` it still got 200, and the file was gone or had its older bytes for good.

**Cause.** A request is forgotten only if its row is lost. The guard acknowledged a duplicate without looking for the body, and threw away the bytes that it had just been sent.

**Fix.** Before it acknowledges a duplicate put, the guard reads the key's current body if that has the resend's digest, and stores the bytes again if they are missing (guard/resends.py). The version stays the first try's.

A rollback now carries a request that names the version given up, as a removal did already. If the first try has been given up, the resend is written anew under a request of its own. That write commits only if the key is as the giving up left it, and otherwise gets 412, as after a lost row.

**Cost.** A resend that is a duplicate takes three more queries and one read of its body. It gets 504 if those fail. A resend that [races the giving up](resend-races-a-give-up.md), or lies [beneath a later write](resend-beneath-a-given-up-write.md), needed more.

**Test.** tests/simulation/test_resent_bodies.py.
