# An unsigned read showed that a lost private file had a name, and a put could forge an ACL

**Found by** reading the record of public files.

**How it showed.** A lost file got 503, where a private or absent one gets 403. And a program that let its users choose a row's data let them publish files.

**Cause.** The loss was met before the ACL, which is kept in the row's data.

**Fix.** A lost file gets 503 only if its newest row here is public. The guard refuses data that would make a file public, unless the gateway gives it.

**Cost.** A public file whose creation was lost gets 403 until it is repaired. A program cannot copy a public file's data to another key.

**Test.** `test_a_stranger_does_not_learn_of_a_private_file_that_has_lost_its_body` and `test_no_put_through_the_guard_makes_a_file_public`, in tests/adoption/test_public_files.py.
