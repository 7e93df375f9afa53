# `adopt --remove` dropped a file's headers and did not say so

**Found by** an independent check of the gateways (K191).

**How it showed.** The gateway and old code put the same bytes with different `Content-Type`s. `adopt --remove` kept the bucket's and exited 0. It also exited 0 after it had collapsed a run of spaces in metadata, or percent-encoded a header that Garage refused.

**Cause.** Equal bytes were taken for an agreement, and nothing compared the headers that a write had stored with those that it had sent. `adopt` had the first mistake too, and never looked at the object's headers once the file had changed.

**Fix.** Both commands name such a file as written by both, and leave both as they are. Headers that differ only in spaces or percent-encoding are no clash, or a removal that broke off after its upload would clash with itself. `--remove` names those files in a sentence of their own, in every run, until one side's headers are replaced.

Three other ways were rejected. Writing the gateway's headers over the bucket's would lose old code's. Keeping the kind adopted for an altered header would bar the way back to a store that cannot hold it. And naming it only in the run that writes it would say nothing if that run broke off.

A file that is still as it was copied from another bucket is no clash either, since a tool that moves a bucket may add metadata. `--remove` names it with the altered ones.

**A lead that was no bug.** A second `--remove` was once seen to write over replaced headers, after a newer put through the gateway. It does so each time, and rightly: after a removal a put first follows the bucket, so it has replaced those headers itself. In the other order the file is named and left.

**Cost.** `--remove` reads one more revision for each file. `adopt` may send a HEAD for an object whose file has changed, as it did for the others.

**Test.** `test_the_same_bytes_under_other_headers_are_named_and_left_alone`, `test_headers_that_the_bucket_alters_are_named_until_they_are_replaced` and, for the lead, `test_a_second_removal_replaces_only_headers_that_a_later_put_had_replaced`, in tests/adoption/test_bucket_changes.py. The last test of tests/adoption/test_gateway_files.py goes through a gateway.
