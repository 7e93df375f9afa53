# The writer's Django cache served old text after an edit had evicted it

**Found by.** An independent check of the clients and Django, on a lab. The fault of `aincr` was found by reading the other async methods.

**How it showed.** A view edited a row and dealt with the cache while another request read. The old text was then served until its timeout, in five ways.

| Way | Cause | Fix |
| --- | --- | --- |
| `aget_or_set` | Django's uses `add`, whose entries are spared as locks. | It works as `get_or_set` does. |
| `get_or_set` | It overwrote what another had stored while it computed its value. | It stores only into an empty or void key. |
| A reader that has written | The eviction at the commit spared entries that wait for another commit. | It spares only locks. A transaction keeps just its last change of each key, so it never evicts its own. |
| `clear` | It was not repeated at the commit. | It is, but spares locks and the transaction's own entries. Emptying Redis again, as the first fix did, let `add` succeed twice. |
| `incr` of a number that is part of other keys | Readers saw the new number before the new rows. | A second key lists the counts that wait for a commit. What a reader stores after it has read such a number is void. The number and the list are read at one instant, since a refusal may undo the count. A request that writes is exempt, since the first fix made one lose the one-time code that it had stored. |

Django's `aincr` gets and then sets. So it lost counts, was not undone by a refusal, and made a tally void at the next delete. It now calls `incr`.

Putting `incr` off until the commit would give two requests the same number. Hiding it from others would give wrong numbers once the key is set meanwhile. Neither was built.

**Cost.** Reading an integer takes a second call to Redis, and `incr` after a write two more. Two transactions that set one key at once may leave it empty. A page that shows a counter is not cached while a transaction that has raised it is open.
The list forgets a count after a minute, in case its process has died, so a transaction that stays open longer is as it would be under `ATOMIC_REQUESTS`.

**Test.** `tests/adoption/test_django_answers.py`: `an_async_fill_is_evicted_at_the_commit`, `a_slow_fill_overwrites_no_newer_value`, `a_reader_that_writes_publishes_nothing_from_before_an_edit`,
`a_generation_or_a_clear_retires_what_was_filled_before_the_commit` and `an_async_tally_outlasts_refusals_and_deletes`.
