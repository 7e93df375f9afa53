# K97: replacing the authority cut running processes off from their stores

**Found by.** An independent check of spares, seeded sites and rotation.

**How it showed.** Uploads and downloads failed until the processes were restarted.

**Cause.** The clients of S3 and Cassandra kept the authority that they were made with.

**Fix.** They follow the file, and keep the last good one while it is being copied.

**Cost.** One `stat` for each call to a store with a `ca_file`.

**Test.** tests/readiness/test_store_authority.py.
