# An aborted upload took effect

**Found by** an independent check of the S3 gateway (K185).

**How it showed.** An abort got 204, and the upload then replaced the file, or brought a deleted one back.

**Cause.** The abort forgot an upload that a completion already held.

**Fix.** Both end an upload under its lock, and look for it again once they have that. After a completion of unknown outcome, only the same completion may end it. A second independent check showed that a resent abort got 404, so the gateway remembers its latest aborts.

**Cost.** An abort waits for a completion that is under way.

**Test.** `test_an_abort_and_a_completion_exclude_each_other`, in tests/adoption/test_gateway_files.py.
