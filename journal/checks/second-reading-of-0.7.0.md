# A second reading of 0.7.0's last changes

The changes after e0c9c319 had been reviewed once, by reading. A checker who wrote none of them read them again, and
tried the likeliest sequences in the simulator, on the unchanged programs at 1faec0b0. No real store ran.

It found two regressions and no lost data. The simulator's own checkers noticed neither.

## A named put behind its key's line

Three puts of one file are too large to carry. The first names its actor and loses its body, and the last is lost. Then
the old site is given up.

| The second put | The last | The first put's finding | Right? |
| --- | --- | --- | --- |
| Whole, named | `lost` or `dangling` | None | Yes: the control |
| Whole, unnamed | Any | `dangling`, and later replaced | A false alarm, as the review suspected |
| Whole, named | `maybe_lost` | `dangling`, and later replaced | A false alarm |
| No body, named | `lost` | `given_up` | Yes: the control |
| No body, unnamed | `lost` or `maybe_lost` | "A later write has replaced it" | **No.** The key is rolled back past it |
| No body, named | `maybe_lost` | The same, and the second has no finding | **No** |

In the last two rows, the first put ends `given_up` if no put names an actor. In the last row it does so at e0c9c319 too.

b53da715 looked only at named puts beneath the newest committed one. So another put could not clear the first, and a head
with no body could go unlisted. The repair takes a head above a key's findings as whole, and so ended the first put as
replaced. The key's own line, its reads and the answers to resends were right in every case that was tried.

## An armed failover whose database is away

The new site's database stops for 1 s or 4 s, just as the failover's writes are to open.

| The failover | It ends |
| --- | --- |
| An operator's, as the control | `done` |
| Armed, with no hooks | `needs_attention`, before its report is complete |
| Armed, with hooks | The same. The `before` hook runs after the `after` hook, when the failover is taken up again |

The writes do move, and the report is finished within 30 s with no order. With the stop just after the scribe's part has
ended, an armed failover fails in the same way, and at e0c9c319 it ends `done`. Since 35c513c0 the controller saves the
operation's record before the hooks, even if there are none, and one fault in that save ended the operation.

With a hook that took 1 s, that later stop ended the failover `needs_attention` after its report was complete. By reading,
that is the report's own save, which is older, and which an operator's failover has too.

A witness that was cut off for 3 s at the opening changed nothing.

## What held

- **Rest.** 45 seeds wrote, then only read for 9 to 13 s, and then met one fault or a switch, with writes and orders soon
  after. None broke a promise. In 35 every process was resting at that moment, and it was not looked into why the others
  were not. Of the 35, five had a database restored, six had their caches restored from snapshots, and six had a switch.
  No control was run, since there was no offence to explain.
- **A switch's drain.** Eight seeds switched under load, with all three stores lagging by 0.15 to 1 s, and some with a
  process struck during a copy. Each ran with and without the copies from the journal. Seven took such copies, 2 to 200
  of them. None broke a promise, and each ended alike both ways: five were done, one aborted, and two gave no answer.
  No pause was longer with the copies.

## Only read

Nothing was found in these.

- **Sequences, and a snapshot's unconfined reads** (866a5d63, 11a5ef14, c2472c10). The simulator runs none of that SQL. A
  database that hangs while the old scribe reads the numbers does not lengthen the pause, since the watch on the heir
  runs beside it.
- **The comparison's cursor** (56a41529, 38f8ef1c). A name that a listing misses is read, so a wrong range costs only time.
- **The frozen scribe, the reads that miss, and the export** (d6a5e178, 6179398f, 7ed6acb6).

A wrong guess: `_look_beside` drops what `_to_copy` returns, which looked like a way to stall a drain. It picks only
writes that the journal has, and for those nothing is returned.

## The manual

The edits of e0955fc3, 4c98440d and b33e5a2b, and the changelog of 0.7.0, were held against the code by reading. The
README's lab commands, the figures for how soon `status` shows a fault, and 78ee3b14's counts of words were not checked.
Three statements were corrected.

- A gateway that may not run `ACL SETUSER` does pass queries. It cannot make the application's user, and `check` says so.
- The rights of the gateway's login to the cache left out its scripts and its transaction.
- The table of hooks said that `before` runs first, which is untrue of an armed failover.
