# With the writer's auditors down, 100,000 deletes stopped all its reads and writes

**Found by** an independent check of the core, on labs.

**How it showed.** The writer's auditors were killed, and clients deleted pages. After the 100,000th, every put and get there answered 503, while `status` said that writes were up.

**Cause.** Readers remember 100,000 deletes, and then demand a watermark for tombstones above the ones that they forget. Only an auditor moved that watermark.

**Fix.** A scribe that stands in for a shard's auditors also runs its lane for tombstones, whenever that trails by 25,000 versions.

**Cost.** While it does, the scribe reads the journal and writes to the database beside its own work. The cache's watermark still stands, so readers then pass over the cache.

**Test.** `test_the_writer_outlasts_more_deletes_than_readers_remember_with_no_auditor`, in tests/simulation/test_one_bad_shard.py.
