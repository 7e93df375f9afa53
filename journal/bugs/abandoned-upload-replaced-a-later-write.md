# An abandoned copy or completion replaced a later put, or undid a later delete (K274)

**Found by** an independent check of files and their clients.

**How it showed.** A client gave up on a `CompleteMultipartUpload` or a `CopyObject` of 96 MiB, and then put or deleted that name. Two seconds later the abandoned file was there, with no fault.

**Cause.** Only a plain put told the guard who was waiting. Copies and completions draw their versions last, after their bytes have been gathered and forwarded.

**Fix.** The gateway's one function that stores a file takes the call, and always passes its connection. A hang-up is now asked of the kernel, so a process that was frozen sees one that it has yet to read.

**Cost.** A copy or a completion no longer outlasts its connection, so its resend does the work again. Each look is one `poll`.

**Test.** `test_a_call_whose_client_has_hung_up_replaces_no_later_put` in `tests/adoption/test_gateway_files.py`, and `tests/guard/test_hang_ups.py`.
