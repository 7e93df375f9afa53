# `adopt --remove` changed headers that are not ASCII

**Found by** an independent check of the S3 gateway's fixes.

**How it showed.** A file named `résumé.pdf` in its `Content-Disposition` was given back as `r%C3%A9sum%C3%A9.pdf`.

**Cause.** Garage refuses such a header, so it was percent-encoded for every store, even one that it had come from.

**Fix.** The header is offered as it is, and encoded only once that store has refused it.

**Cost.** Such a file is uploaded twice to a store that refuses.

**Test.** `test_a_store_is_offered_a_header_that_is_not_ascii_as_it_is`, in tests/adoption/test_buckets.py.
