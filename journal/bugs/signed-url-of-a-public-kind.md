# A storage signed URLs that nothing checked

**Found by** an independent check of the clients and connectors.

**How it showed.** `STORAGES` had only a public storage of a kind. Another, made in code with `url_seconds=2`, gave URLs that never expired and needed no signature.

**Cause.** The view that serves files knows only `STORAGES`.

**Fix.** Such a storage refuses to save or to sign, and says to list it or to give it another kind. Counting each storage as it is made was rejected, since one process may serve a file before it has made the storage that another used.

**Cost.** A program with such a storage must be changed.

**Test.** `a_storage_signs_nothing_of_a_kind_that_is_public`, in `tests/adoption/answering.py`.
