# A standby whose bucket refused deletes was said to take no write

**Found by** an independent check, on 759d12a5, which saw the standby stop keeping up while its bucket answered every `DELETE` with 403.

**How it showed.** On a lab at 30 uploads a second, new files still arrived within a second. But `status` said that the bucket takes no write, and gave no number of keys at risk. We could not make the copying itself stop at that rate.

**Cause.** A trial write ends by removing its object, and any failure counted as an outage. By reading, the same trial kept a lane that had trailed from ever taking uploads again, so large puts stayed bare. And each refused removal halved the window in which files are copied.

**Fix.** A trial whose removal alone is refused says that, and is no outage. The site is still not ready for a switch. Uploads resume beside it, and a removal that fails quickly narrows nothing.

**Cost.** None.

**Test.** `test_a_standby_that_may_not_delete_is_given_uploads_again_and_counts_as_keeping_up`, in tests/simulation/test_uploads.py, and `test_a_bucket_that_only_refuses_deletes_is_not_said_to_take_no_write`, in tests/stores/test_s3.py.
