# The old site's unfinished puts stopped the new writer

**Found by** an independent check under load (K231).

**How it showed.** At 1,000 writes a second the writer was cut off and its keeper died. When its links came back, 7 s later, the new writer took no write for 7 to 10 s.

**Cause.** A scribe that is cut off gives versions for 2 s more, so thousands of puts were waiting. Each then read up to 2,000 versions of the journal to learn its outcome. With the old site's keeper down, those reads went to the two keepers that were the new writer's quorum.

**Fix.** The journal's client gathers all who want an outcome into two reads at a time, so no caller can forget to. We then looked for every other call that a process made once for each waiting write. With 300 writes waiting:

| Call | Before | Now |
| --- | --- | --- |
| Reading outcomes | 300 open at one keeper | At most 2 |
| A delete's wait for the readers, at each keeper or at the relay | 300 | One for all that arrive together, and at most 32 |
| A delete's question whether the site writes | One each | At most 8 |
| Telling the scribe that a large body is still being stored | One each, twice a second | One, twice a second |
| Claiming the cache nodes after their list has changed | One each | At most 2 |

**A bug that this uncovered.** The new order of tasks made one delete in `test_a_holder_that_crawls_holds_deletes_up_for_a_whole_lease_only_once` take 0.86 s, against its limit of 0.7. We first blamed the sharing. But of eight starting times, the old code also had one that took 0.85 s. A relay told the keepers that a silent guard's lease had run out only at its next renewal, up to 0.25 s later. It now looks every 25 ms while a delete waits, and the slowest over nine starting times took 0.62 s.

**Test.** tests/simulation/test_waiting_writes.py.
