# A put that waited for the store keeps its old date

**Found by** an independent check of the S3 gateway's fixes.

**How it showed.** After the blob store paused for 4 s under puts to one name, the file's bytes changed and its date went back. A client with the other bytes got 304.

**Cause.** A put is dated once. By the code, the write path then tries it again under a new version, so it commits after puts that were dated later.

**Fix.** Each try is dated just before it asks for its version. Once its body is stored it reads the key's date, and begins again with that date if it is later. That also covers a gateway or a site whose clock is behind.

We rejected three other ways. A version holds no time, so no date follows from it. A date set at the commit would differ from the one in the put's parcel. A condition on every put would end early acknowledgements, and refuse an upload over a lost key.

Two gateways whose clocks differ can still commit one key in the instant between that read and the commit.

**Cost.** Each put at the S3 gateway reads its key once more. It was not timed.

**Test.** `test_a_put_that_waited_for_the_store_gets_no_older_date`, in tests/adoption/test_gateway_files.py, was an expected failure before the fix. `test_a_put_is_dated_no_earlier_than_a_file_from_a_fast_clock` is beside it.
