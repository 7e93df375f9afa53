# A cancelled listing broke an auditor's S3 client for good

**Found by** a run of the known bugs' scripts, in which K8's could not set its case up.

**How it showed.** After a plain failover, two rejoins in a row ended `needs_attention`, since the copying of blobs made no progress for six minutes. The reason that they gave was an old failure. The auditor's log had 9,908 panics of the S3 library.

**Cause.** The first panic's trace shows a listing that was cancelled amid its request. Python freed the library's stream, and with it the request, outside the library's runtime. Its connection went back to the pool, which tried to start a task there and panicked with its lock held. Every later request of that client found the lock poisoned.

**Fix.** A listing's request runs to its end though its caller is cancelled. Downloads are streams too, but they begin only after their request has been answered. A client that panics for another reason is still not replaced.

**Cost.** A cancelled listing keeps its connection until the store answers, or the request times out.

**Test.** `test_a_cancelled_listing_is_not_dropped_amid_its_request` in tests/stores/test_s3.py shows the freeing, not the panic. That was seen once: 400 cancellations at delays of up to 2 ms did not bring it back.
