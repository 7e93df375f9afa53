# A file from an adopted bucket

## The problem

Until a bucket's first copy is finished, whoever touches a key copies its object first. That copy was an ordinary write, with three effects.

- `adopt` skipped any key that had a row. A file that old code replaced or deleted after one read stayed as it was, at both sites.
- After a failover lost a file's replacement, one read fetched the old file again. The replay then saw a newer write, and made a conflict.
- There was nowhere to keep `Content-Encoding`.

## Options

| Option | Verdict |
| --- | --- |
| Reads serve the old bucket directly, and write nothing | It removes the second effect, but such a read has no version for `ETag` or `If-Match`. And `adopt`'s own copies, and those made for a refused conditional write, can still go stale. |
| Give the copy a version below all others | Versions come from the journal, and name the body. Two copies of one key need two. |
| Keep ETags in a table of their own | It would need its own replication, failover and undoing. |
| Treat equal bytes as no conflict, as 0.3.0 did | It covers two fetches, but not a fetch after a lost replacement. |
| **Mark the revision as an original** | Chosen. The mark, the ETag and the headers are the row's data, so they travel as any row does. The guard hides them from `data`. |

Only a key that was never written, or that is still an original, gets an original. So a head that is an original proves that nothing has been written
through the guard, and the replay may go over it.

## Finding deletes in a listing

Holding the listed names takes about 60 bytes each. Comparing counts is cheaper, but a file that the guard replaces during the pass would hide one that old code
deleted. So we compare sums of name hashes in 65,536 groups, and read only the files of groups that differ.

Absence means a delete only until the copy is finished, since the manual then invites the operator to empty the bucket. It also needs the same
bucket and prefix as the copy had, and a bucket that is not empty.

The price is a second listing, which must find nothing changed, and two scans of the heads in each pass. We have not timed it on a large bucket.
