# Under a slow clock, `If-Modified-Since` got 304 for replaced and deleted bytes

**Found by** an independent check of unusual settings.

**How it showed.** After a switch to a site that was five minutes slow, a replaced file kept its date, and one that was deleted and uploaded again got an earlier one.

**Cause.** A put took the later of the clock and its key's date, and a tombstone has no date.

**Fix.** A put whose key's date is ahead of the clock is dated a second after that, in the way that a repair is. A file that follows a delete says so in its row, and gets 304 only for its very date. A date in the tombstone would have changed the journal's and the rows' formats.

**Cost.** While the clock is behind, a put of such a file takes a second try. A file that follows a delete is sent again to a client that asks with a later date of its own.

**Test.** `test_a_date_follows_the_scribes_clock_but_never_backwards`, in tests/simulation/test_dates.py.
