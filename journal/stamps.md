# Finding replaced files without reading them

A failover's comparison cannot read 400 million files, and a listing's names do not show that one has been replaced
(K38). A listing also gives a size and an ETag. The row has the size, but only a SHA-256, so the ETag must be recorded.
The options were weighed by reasoning, and none was timed.

| Where the record comes from | Verdict |
| --- | --- |
| The time of the last change, with no record | It needs the store's wall clock. |
| The ETag in the row | Each site's store has its own, and a row never changes. |
| A `HEAD` after each copy | One more request, and it may see other bytes than were verified. |
| A write to the database inside each copy | It puts a commit in a switch's last drain, and a source's frozen database would hold up copies. |
| **The answers that auditors get anyway, recorded five times a second** | Chosen. |

The writer's files get their record when the standby fetches them. A record has the digest that was seen, so bad bytes
never vouch for themselves. One that is lost with its process, or was never made, comes with the next read, and the
report counts the files that had one.

A listing keeps a second hash of 8 bytes for each file, in the same table as the names'. That needs no new message, and
an earlier release's listing only makes every file be read. It halves the files in a round, to 7 million.

An ETag that has changed while the bytes are right, as after a migration between clusters, costs one read of each file.
Rot on the store's own disk changes no ETag, so it is still found only by the sample, a reader or an audit.
