# A carried page of over 1 MiB hung a failover, and blocked every switch

**Found by** an independent check of carried puts, on a lab (K135).

**How it showed.** A page with 258 KB of text rendered to 1.1 MB. The standby never got its body, so each switch aborted, and a failover's report never ended.

**Cause.** A body over 1 MiB is copied in pieces. The source that reads parcels gave the whole body for each piece, so the digest never matched.

**Fix.** That source gives the span that is asked for, as the others do.

**Cost.** None.

**Test.** `test_a_body_that_is_copied_in_pieces_comes_whole_from_its_parcel`, in tests/simulation/test_parcels_in_recovery.py.
