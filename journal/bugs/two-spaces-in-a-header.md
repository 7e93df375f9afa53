# Two spaces in a file's header stopped `adopt --remove` (K115)

**How it showed.** The bucket refused the signature, and the message named no file.

**Cause.** botocore collapses runs of spaces before it signs, and Garage does not.

**Fix.** Such a header goes unsigned, so a download's name stays exact. `Content-Type` and metadata must be signed, so their spaces are collapsed. A refused write names its file.

**Cost.** `a  b` in metadata is written back as `a b`.

**Test.** The last test of tests/stores/test_s3.py.
