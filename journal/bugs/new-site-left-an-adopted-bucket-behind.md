# A switch to a new site left an adopted bucket behind

**Found by** an independent check of new places, on labs of 0.7.0.

**How it showed.** `adopt --observe` had run, and `adopt` had not. A new site took the standby's seat, and a switch to it said that nothing was lost. Every file that nobody had read was still only in the old site's bucket, which the manual then says to erase.

**Cause.** Only the standby's database recorded that the first copy was unfinished, and the record left with it. The lack of a record passed for good news.

**Fix.** `unfinished_copies` demands proof for each bucket that the configuration names. Without it a guest is not ready, `place replace` is refused at the writer, and so is a switch to any site but the bucket's own. That also covers a standby which was rebuilt, as a later check found. `check` names it, and `status` does not.

**Cost.** A bucket that is named but was never adopted now stops a switch away from its site.

**Test.** `test_no_seat_or_switch_goes_to_a_site_that_has_no_record_of_a_first_copy`, in tests/simulation/test_whole_guests.py.
