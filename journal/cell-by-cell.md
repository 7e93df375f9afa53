# A failover goes cell by cell, and answers in time

## The problems

- One scribe promoted all shards in one step, so one dead database kept every shard closed. If it was the first shard, the order could
  not even be recorded: the casebook lived there.
- The five minutes bounded only retries. A call that was slow but did not fail, or a lock, could run past them, and the waits added up: 240 s
  for the scribe, 240 s more for the promotion, 240 s more for the report. One failover took 410 s.
- The controller read the whole window and sent pages of it to auditors, and recorded every line itself.

## The work

One call, `Work`, names a cell and a task: promote, report or repair. The auditor reads the journal itself, and writes to that cell's stores.
Where a site has more auditors than cells, a report or a repair is split by key, so that one shard still uses several cores.

The call starts a job or asks how it stands, and returns within a quarter of a second. We first drew it as one long call. Then a slow store
and a frozen auditor look alike, a retry begins the whole cell again, and the caller has nothing to say about what is in the way.

Only the scribe journals a promotion's decisions. The design had the auditor return them at the end. We send them as they are found, because
each loss must be safe before its row is undone, and waiting for the last would put the checking and the undoing in series. Each attempt has a
name, and the scribe takes decisions only from the current one. Otherwise an attempt that was given up could declare a write lost after its cell had opened.

If no auditor answers, the scribe or the controller does the work itself. A failover never needed an auditor, and should not begin to.

An auditor with several cells reads the window once for each. That is the price of not letting one cell's pace set another's. With an auditor for each cell
it costs nothing, and we did not build a shared reader.

## Shards that wait

`State.waiting` names the shards that were not promoted when writes opened. It is empty in an ordinary failover, so the state stays small.
A waiting shard's fence stays shut, readers demand a mark of it that none can reach, and the scribe does not settle its intents: they are the
old site's, and the database here cannot say how they ended.

The others open 2 s after the first, not at once. A write to a waiting shard is refused, while one that comes before the opening is held, and
healthy cells finish within milliseconds of each other.

The command answers 10 s later, not at the deadline, since its hooks are what moves the traffic of the healthy shards.

## Where the unchecked keys are listed

| Option | Why not, or why |
| --- | --- |
| Store `maybe_lost` lines, as before | Their cell's database is the one that is down. They would have to go to another cell, and be taken back later, and a line can only move forward. |
| **Read them from the journal when asked** | Chosen. The journal is kept until the report is whole, so they are durable, and the answer at the deadline waits for no store. The exact lines simply replace them. |

So a report that misses its deadline is no longer closed. The price is that `rejoin` is refused until it is whole.

A page may list a file in a waiting cell. Its own cell's report passes over that link, and is done again when no cell waits.

## The casebook

Findings are in their key's cell, and operations in each of the first three. A save must be taken by every copy that answers, and a read takes the
highest revision. Two controllers that claim one order can each win a different copy. Both then read the first copy's, so one of them goes on.

A cell that has not been given its findings from the first shard refuses to be read. An empty answer would let a stranded write be released.

## Naming a lock

PostgreSQL cannot say who blocked a call once it has been cancelled. So when a call has waited for 3 s, another connection asks `pg_blocking_pids`,
and the error quotes the answer. We first asked as the call was given up. That passed its test, and named nothing in a real failover of 270 s: asyncpg
cancels the query before our code hears of the timeout, so the question found a waiter only by luck. We end no prepared transaction: only its coordinator knows which way it should go.

On a small lab with one shard locked by a prepared transaction, the failover answered after 270.5 s and named it. The report was whole 1.1 s after the
rollback. The load average was about 140.

## A forced failover

It asks the databases whether they know more than the keepers, and with no witness every failover is forced. It builds on the shards that answer within 2 s.
If the silent one knew more, those versions lie in the voided range, and are set aside and listed like any that only one site knew of.

## Not done

A repair needed every shard of both sites, and the new division of work had not been measured. [Both came later](bulk-repair.md).
