# The resend of a bare put said that it was not bare, and every delete said that it was

**Found by** an independent check of disks and stores, on labs of 0.7.0.

**How it showed.** A large put went bare while the standby was down. Its resend returned `bare=False`, and a failover lost it.

**Cause.** A resend's receipt had only the first try's version, and `bare` was false by default. A delete counted as bare because it has no parcel.

**Fix.** A resend is bare unless the standby's watermarks have passed the first try, or the journal says that it was carried or forwarded. A delete is never bare. An independent check then showed that a watermark also passes a put whose body no site has, and which its resend gives to the writer alone. So a put that has ever had a finding is bare.

**Cost.** Each resend looks its key up among the findings. That of a put which the standby has yet to verify reads the journal from that put to its outcome, for a second at most.

**Test.** `test_a_resend_is_bare_for_as_long_as_a_failover_may_lose_it_and_a_delete_never_is`, in tests/simulation/test_uploads.py.
