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

## The ETag outlives the revision

Five bugs ([K48](bugs/k48-remove-overwrites-newer-file.md), [K49](bugs/k49-adopt-skips-an-object.md), [K58](bugs/k58-readoption-revives-a-file.md),
[K65](bugs/k65-false-clash.md) and the first half of [K46](bugs/k46-adopt-deletes-files-after-lost-database.md)) had one shape. To know who changed a file, `adopt` needs three
things: the file, the object, and what both were when they last agreed. The third lay only in the original's revision, which a delete or three writes retire. Each place
that missed it guessed instead: "a tombstone means the guard deleted it", "three revisions mean that the original was there", "a different digest means that ours is newer".

| Option | Verdict |
| --- | --- |
| Never retire an original | Its body must go when the key is deleted, and a revision without its body is a dangling one. |
| Carry the ETag in each later revision | The data is the application's, and a tombstone that comes ahead of its row has none. |
| A second key for each object, through the journal | It would be replicated and refilled for free, but doubles the first copy's writes, and its losses would be lines in reports. |
| Compare the object's time of change with the copy's | Wall clocks decide nothing here. |
| **Move the original's data to a table as its revision is retired** | Chosen. Each site retires by itself, so each gets the record with no replication. `adopt` reads both, and mends the one that lacks it. |

We had turned down "a table of their own" above, because it would need replication and undoing. That was wrong for this use. A record that is missing only makes
`adopt` name a file, and one for a version above the head is ignored, so neither needs to be exact.

With that, `adopt` and `--remove` are one three-way merge, run in two directions. A side that has not changed follows the other. If both have, equal bytes settle it, and otherwise
the file is named and left. We first meant to record equal bytes as an agreement in `adopt` too. That destroys a file: the advice for a clash is to save the object through the guard and then
remove it from the bucket, and a run between those two steps would take the removal for old code's delete.

The cost is one row for each adopted file that is deleted or replaced three times, kept for good, with the object's headers in it. `adopt` asks both sites' databases for each page
of a listing, where it asked one. A file whose original an earlier release had retired has no record, and is named until its object is removed from the bucket.

Two limits remain. An object that old code uploads again with the very bytes that were copied has the same ETag, and counts as unchanged. A bucket that an earlier release gave
back has no record of what it wrote, so a second adoption takes a file that was made through the guard, and has since left the bucket, for one that was never in it.

## Names that the S3 client cannot say

The client library normalizes paths, so one object called `a//b` failed the whole listing. The listing of our own buckets steps around such names, but loses the foreign ones
near them, which is harmless there and an omission here. The adopted bucket now has a small client of its own, signed by botocore. It replaced a second path for headers that are not ASCII.
Some stores do take `a/` for `a`, so an irregular name is read only if a listing shows exactly that name, and is never created.
