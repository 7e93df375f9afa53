# A name stayed silent after its server had come back

**Found by** a test that failed now and then, before any release had [these look-ups](../host-names.md).

**How it showed.** A bucket's requests could stay rationed. The test failed in 20 of 49 runs on a busy machine.

**Cause.** `silent |= ...` read the flag, began a look-up on another thread, and wrote the old value back over that thread's answer.

**Fix.** The flag is set only by a look-up that is overdue.

**Test.** `test_only_a_few_requests_go_to_a_bucket_whose_name_hangs`, in tests/test_names.py.
