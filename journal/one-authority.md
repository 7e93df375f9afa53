# One authority gives each answer

## The problem

Three known issues of 0.6.1 had one cause: a process answered from what it alone could see. A gateway refused a resend while another ran its first try. Two gateways dated one file by two clocks. And a guard said 412 to a put that had no condition. Each had a test that was expected to fail.

## A refusal is recorded

| Option | Why not, or why |
| --- | --- |
| Look at the source again just before the put. | It narrows the gap and does not close it. |
| Answer 504 to every resend that would be refused. | After one 503, a client could never learn that its source is absent or its condition false. |
| Take turns under a lock in the cache or the database. | A gateway that is frozen loses the lock, and goes on afterwards. |
| Put the refusal in the journal, and let each database take it from there. | This was the plan. But the first try may have been acknowledged already, with no outcome in the journal yet. A failover would take the refusal's word and drop it. The model finds this (`UPHELD_FIRST`). |
| Make the refusal an ordinary write, with an intent. | One that was open at a failover would withhold its key as maybe lost. |
| **Bar the key in the database, uphold that in the journal, and ask the database again.** | The database orders the bar and the commit under one lock, so the journal records only what is true. |

A bar is a row among the remembered idempotency keys, with a version above every other. So it needs no new table or record, it expires and is copied with them, and a try that has committed always comes first. A failover already refuses an open write whose key is remembered.

model/bars.pml fails without any one of six rules. The second look at the database is for a restore between the first two steps.

Only a resend that gets 404 or 412 pays, with two calls to the database and one round trip to the journal. A refusal with 503 bars nothing, since the client will try again. Nor does the guard bar by itself: its callers may use a key again after a refusal, as the gateway does when an ETag has outlived its version. A key that has a lost try is left to the repair, which would take a bar for a resend and drop a conflict.

## The scribe dates a file

| Option | Why not, or why |
| --- | --- |
| Make each put conditional on the version that it saw. | No upload could replace a lost file. |
| The commit refuses a put whose key has changed since its look. | Each try stores the body again, so large puts to a busy name could fail. |
| The commit raises the date itself. | The row would differ from its parcel. |
| Use the intent's time alone, and never let that fall, across scribes too. | This was the plan. One scribe whose clock was a year fast would then freeze every file's date, and every report's, for a year. It also misses a date that an earlier release or an adopted bucket gave. |
| The same, but let the time fall with each new epoch. | We built this first. An independent check had the clock an hour fast for one write, and every file's date then stood still for that hour, so clients kept old bytes. |
| **Use the intent's time, which is never before that of an open intent of its key, or the key's date if that is later.** | Puts that race share a clock. What came before them is there for each to see. A wrong clock marks only the keys that were written under it. |

The look at the key is the one that the old way made too. It now comes before the body is stored, so no put is ever tried again for its date.

A repair that puts older bytes back is dated in the same way, where it used its own clock. It must be later than what it replaces, so it waits for the next second if need be. One case is left: if the file's date lies ahead of the scribe's clock, a client's put that races the repair can get a date that is one second earlier than the repair's.

## No condition, no 412

A put's first try is open at a failover, and another client then writes the key. The database cannot let the retry commit, since the first try may have. It said so with the verdict for a false condition. A put that has no condition now gets 504 for as long as that try is in doubt. The first patch did so for any try that was not known to have committed, even one that the rejoin had shown never did.
