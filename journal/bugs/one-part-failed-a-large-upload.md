# A large upload failed, and its temporary file stayed

**Found by** two tests of tests/lorewiki/test_http.py, at a load average of 80.

**How it showed.** An upload of 1 GiB got 503 after about 69 s. A later test then found that the web process still had a temporary file open.

**Cause.** Garage logged that its index was locked 10 s into the upload. We take it that one part then failed or hung, though no log shows it. The library repeats a request only within a second, and there was no other endpoint to try.
The failed task's traceback referred to the frame that held the task, so the body waited for a full collection.
Once that was mended, 2 of 150 failed uploads still kept their bodies. The S3 library seems to keep its last error until it is next called.

**Fix.** With one endpoint, an upload in parts is sent once more. The cycle is broken, and the library's error gets no traceback. None of 1,200 then kept its body.

**Cost.** Such an upload can take twice as long to fail.

**Test.** tests/stores/test_large_uploads.py. It does not reproduce Garage's stall.
