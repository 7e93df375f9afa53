# A resend committed twice, because the simulator's rows forgot its request

**Found by** an independent check's fuzzer, in one seed of 244, at `691b154d`.

**How it showed.** A put with an idempotency key was in flight as the writer's rows were restored. It was acknowledged as 1-55, an unanswered delete
removed it, and a later resend committed again as 1-323. The simulator reported `writes_once`.

**Cause.** The request had three tries in the journal. 1-51 and 1-109 never reached the database, but their guards' refusals were lost, so the restore presumed both.
1-55 committed. 1-109 had no row at either site, and became a loss.

PostgreSQL keeps a row for each try, and its view `remembered` hides those that are lost. The simulator's rows kept one entry for each request, and a loss removed
that entry if the two had the same *answer*. All presumed tries have the same answer, "unconfirmed". So the loss of 1-109 removed the entry of 1-51, and that of 1-55 had never been kept.

**The harness was not at fault.** The seed's own calls to that shard were replayed against PostgreSQL. Every answer agreed up to the resend,
which the simulator committed and PostgreSQL called a duplicate.

**A wrong guess** was that the `maybe_lost` line of 1-109 hid the request. No finding has a part in a commit's verdict.

**Fix.** The simulator's rows keep each try, as PostgreSQL does. The kind is wider, though: wherever the two stores differ, a seed can blame the harness falsely or miss a real bug,
and the contract suite has only the cases that somebody thought of. So a test now gives both the same random calls, and compares their answers.

| The simulator's rows also | Now |
| --- | --- |
| Remembered the request of a voided delete, which PostgreSQL forgets until a rejoin upholds it. That could have hidden a real bug. | As PostgreSQL |
| Gave a recorded loss the request of a voided row that arrived later | As PostgreSQL |
| Left the head's version out of a fenced verdict | As PostgreSQL |

After that, 3,000 random histories showed no difference. They cover commits, requests, losses and void ranges, but not watermarks or garbage.

**One weakness of the harness** came to light on the way. A full copy took only the oldest try of each request. Had that try been lost afterwards, the copy would have forgotten
a later one that committed. No history is known that gets there, since the journal above the copy's mark brings the later try too. A full copy now takes every try.

**Cost.** None for a write.

**Tests.** In the rows' contract, `test_losing_one_presumed_try_leaves_the_others_of_its_request` failed in memory and passed on PostgreSQL before the fix, and
`test_a_page_of_requests_has_every_try_of_each` failed on both. tests/stores/test_rows_agree.py compares the stores.
