# The resend of an upload that a give-up had passed over was acknowledged

**Found by** an independent check of the core, on a lab.

**How it showed.** Two clients uploaded one name, and a failover lost both bodies. After `reconcile --give-up-on`, the earlier client's resend got 200, and the key was absent or older than its upload. A resend before the give-up got 200 too, and its bytes were thrown away.

**Cause.** A resend looked only at the key's head, and for a give-up of its own version. The give-up named only the head, and left no record of the revisions that it passed over.

**Fix.** A resend puts its body back beneath a head that lacks its own, so the key is rolled back to it. A give-up records a `given_up` finding for each revision that it passes over, before it writes. The resend of such a revision gets 412, as that of a lost row does once the key has changed. Writing it anew would have cost the later client its own resend.

**What was rejected.** The key's history cannot say what was passed over, since it keeps three revisions, and none beneath a removal.

**Cost.** A duplicate put makes two more queries of the findings.

**Test.** `test_no_key_is_left_older_than_an_acknowledged_resend_of_an_earlier_upload` in tests/simulation/test_resent_bodies.py.
