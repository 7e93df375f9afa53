# `rejoin` brought back a replaced file

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** A file was lost in a failover, along with the staged bytes of a replacement whose process had died. After the rejoin the new row had the old bytes.

**Cause.** A staged file stood in only while the key's version was not above the replaced one, and a replay gets a new version.

**Fix.** The note also has the digests of the old bytes. Letting the staged file stand in for any other bytes would have hidden a later write that did not go through the storage.

**Cost.** Two look-ups more in a replacement.

**Test.** `tests/adoption/test_django_answers.py`, `a_repair_does_not_bring_back_replaced_bytes`.
