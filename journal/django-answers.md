# What a Django request is told

## The problem

A request is one transaction, from the view to the end of the other middleware. That was one stretched `atomic` block, and the answer was chosen in three places from the last
error seen. An independent check got 201 for a request that was rolled back, half of a view that had raised, and 503 for one that had committed. None needed more than a common middleware.

## The transaction

| Option | Verdict |
| --- | --- |
| End it with the view, as `ATOMIC_REQUESTS` does | A session is then a second commit: two more round trips, and a switch between them leaves half of a request. |
| Keep the block, and put each later statement in a savepoint | Not enough. `save()`, `delete()` and `atomic(savepoint=False)` mark the enclosing block for rollback whatever the database did, and `durable=True` raises. |
| **End the block with the view, and have the connection hold the commit back** | Chosen. Django believes that it is in autocommit, so all of those behave as they do there. Each of its later transactions is a savepoint. |

A view that wrote nothing commits at once, so its template's queries pay for no savepoint. Whoever closes a connection that holds a commit makes that commit first.

A middleware cannot put a block around the view alone without calling it, which would skip the CSRF check. Nor can it see an exception that another has answered for.
Turning `ATOMIC_REQUESTS` on would give the block, but Django refuses async views under it. So three functions of the handler are wrapped.

The first idea for `SessionInterrupted` was to roll back whenever the view had answered with success and the final status was an error. That is wrong: a middleware that locks
an account out turns the login form's 200 into 429, and the failed attempt must be kept. Only an exception rolls back.

## A file that keeps its name

A transaction may delete a file and save another under its name. The rows and the file must change together, though they commit apart.

| Option | Verdict |
| --- | --- |
| Give the file a new name | Right for a model's field. A direct caller often ignores the name that `save` returns, and would lose the file. |
| Replace it before the commit, and put it back on a refusal | A death then destroys bytes that committed rows name. |
| Replace it after the commit | It was so at first. A death left new rows with old bytes. |
| Make the file's key a row of the transaction | Rows travel in the journal and have no bodies, and the auditors, the cache and repair all rely on that. |
| Note the replacement in a table at the writer | It would not reach the standby, and the likeliest death is the whole site's. |
| **Stage the bytes, and let one of the transaction's rows carry the note** | Chosen. It arrives with the rows, and releases that do not know the field ignore it. |

A reader follows the note and never finishes the replacement: a transaction that is committed here may still be left out by a failover.

## The cache

| Option | Verdict |
| --- | --- |
| Put every `set` off until the commit | Progress reports and throttles would not be seen in time. Two commits could also publish in the wrong order, and a crash would leave the old value. |
| Store at once, and take it back on a refusal | The refused value is served for as long as the commit takes, which is longest just when it will be refused. |
| **After a write, store a void entry, and swap the value in at the commit** | Chosen. Every failure leaves a miss. If a reader has filled the key meanwhile, from the old rows, it is evicted. |

What is stored before the first write cannot have come from it, so it is stored at once, and taken back if the request is refused.

A thread of a pool does not say for whom it works. Wrapping `Thread.start` and `submit` would miss queues, and would tie a pool's thread to the request that happened to start it.
So such reads count for every scope in the process, which costs only misses.

None of this was timed.
