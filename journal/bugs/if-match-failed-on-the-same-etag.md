# `If-Match` got 412 though the ETag still matched

**Found by** the test that seeks an order for racing S3 clients' answers.

**How it showed.** In 3 of 40 seeds, a conditional put was refused while another client changed only the file's metadata. Two more failed because the test's model gave an upload in parts an MD5 as its ETag.

**Cause.** The gateway turns the ETag into a version, and a copy onto itself makes a new version with the same ETag.

**Fix.** A refused write looks at the file again, and goes on while the ETag matches.

**Cost.** One more read for a write that loses such a race.

**Test.** `test_some_order_explains_the_answers_to_clients_that_race_and_resend`, in tests/adoption/test_gateway_files.py.
