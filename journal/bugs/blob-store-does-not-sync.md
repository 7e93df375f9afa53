# No fix in the harness: a blob store that acknowledges before it syncs

**Found by** [cutting the power](../blob-store-fsync.md) under one Garage node, which lost 2 to 5% of a second's uploads.

**Why it cannot be fixed here.** S3 has no call that syncs an object, or says whether it has been. A read after the write comes from the same memory. Waiting for the other site's copy would make every upload synchronous, and that copy is no safer in a power cut of both.

**What is detected.** After any failed call, the bodies since the store's last watermark are checked again. One that is gone is copied back from the other site, or listed as dangling and served as unavailable. The scrubber finds older ones.

**What prevents it.** A store with replicas on separate power, as [storage](../../docs/stores.md#the-blob-store) asks.
