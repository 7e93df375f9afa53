# A switch went back because a slow store let the watermark pass its trial write

**Found by** a simulated switch to a site whose bucket took 0.8 s for each call, written to test [owed bodies](../owed-bodies.md).

**How it showed.** The switch opened, and 10 s later went back with "This site's database takes no writes just now". The database was well, and real puts went through.

**Cause.** The journal records a trial write as refused from the start, so nothing keeps the rows' watermark below it. A database bars every version below its watermark. Whenever storing the
trial's body took longer than the watermark's next step, the row was barred, and so was each retry. One starved Garage among forty could have sent a switch back, or made a failover need attention.

**Fix.** A trial whose body has been stored, and whose row is then barred, tries the rest of the way again without a body. A database that is truly fenced bars that one too.

**Cost.** One more intent for such a cell. It saves up to 2 s of retries, each of which stored the body again.

**Test.** `test_a_trial_write_does_not_fail_because_the_watermark_passes_it_while_its_body_is_stored` in `tests/simulation/test_first_writes.py`.
