# One home for each recovery rule

Safety rules were habits that each caller had to remember, and several bugs were one caller forgetting. tests/test_one_home.py now reads the source, and fails if any of these jobs is done outside its home.

| Job | Home | What the copies had differed in |
| --- | --- | --- |
| Record a loss | replication/losses.py | Three dropped the idempotency key. |
| Put a body back | replication/restore.py | Two did not look for an overtaking delete. A conflict's body is still exempt, since it may rightly lie beneath one. |
| Is a version void? | protocol/voids.py | Nothing. The SQL has its own test, which must run under the key's lock. |
| Evict, or else distrust the node | replication/evict.py | A rejoin did not wait until readers had heard. The auditors waited 5 s, and now wait 10. |
| Did the database restart while I looked? | stores/snapshot.py | Only the wording, and one kind of exception. `Trust.continues` asks the same of body stores. |
| Choose an auditor | site/auditors.py | Each had its own memory of failures. |
| An operation's state | The notes of `Operation` | Nothing. The stored names are unchanged. |

Two evictions stay apart. A scribe writes its distrust into the journal itself. A guard batches its evictions for each node behind a breaker, and waits through its own lease.

The simulator's traces of seeds 0 to 2, with `--lose-data -vv`, were the same in all 160,147 lines across the merges of voids, evictions, restarts and operations, up to each line's first `(`.
Putting bodies back changes the order of calls, so its traces part at the first mended body. It has the whole simulation suite, and a test of its own, instead.
