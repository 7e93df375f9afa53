# An expired presigned URL worked with its signature in a header

**Found by** an independent check against S3's reference (K158).

**How it showed.** For 15 minutes after it was signed, an expired URL read and replaced its file.

**Cause.** Both forms sign the same text, and the header's form ignored `X-Amz-Expires`.

**Fix.** A request with an `Authorization` header is refused if its query has any parameter of a presigned URL. They are signed, so they cannot be taken out.

**Cost.** None.

**Test.** `test_a_presigned_signature_is_refused_in_a_header`, in tests/adoption/test_gateway_files.py.
