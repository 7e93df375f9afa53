# K162: an append-only table stopped the standby

**Found by** an independent check of what the code assumes of PostgreSQL.

**How it showed.** The owner had revoked its own UPDATE and DELETE. With only the documented grants, one INSERT stopped every table at the standby.

**Cause.** The harness had only the owner's rights, and placing needs UPDATE even to insert.

**Fix.** The harness grants itself what it lacks, as a member of the owner's role.

**Cost.** The grant stays after `adopt --remove`.

**Test.** `test_an_owner_may_revoke_its_own_rights` in tests/adoption/test_access.py.
