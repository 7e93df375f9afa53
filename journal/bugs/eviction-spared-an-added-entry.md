# The cache served an old row that a reader had stored with `add`

**Found by** [an independent check of Django](../checks/django.md).

**How it showed.** A view edited a row and called `cache.delete`. Before it committed, a reader filled the key with `add`, and the old text was served after the edit's 200.

**Cause.** The eviction at the commit took whatever `add` had made for a lock. `set` with a timeout of 0 was not repeated at all.

**Fix.** Such an entry becomes void if its maker had missed the key and then read data, and keeps its key. So it is not served, and a lock is still not taken twice. A timeout of 0 is a `delete`.
A first version voided it after any read. An independent check showed that this hid a lock's token from its next holder, who then never released it.
**An `add` of old rows that follows no miss is still served.**

**Cost.** `add` cannot fill that key again until its timeout or its next delete.

**Test.** See `an_eviction_voids_what_a_reader_added_and_frees_no_lock`, in tests/adoption/answering.py.
