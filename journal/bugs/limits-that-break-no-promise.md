# Listed faults that break no promise

A review of the project's own records listed these. We read each against the promises and the code, and changed nothing. None was run again, unless its row says so.

| What happens | Why it stays |
| --- | --- |
| `adopt --remove` writes a changed file back with the bucket's default access rights. | The promise is of the bytes and the `Content-*` headers. A file that was changed through the guard is a new upload, which S3 itself gives the default rights, and an unchanged one is not written. Garage has no rights for an object, so no copy of them could be tested. |
| After a failover during the first copy, the new writer neither serves nor changes the adopted tables. | It has only part of them, so any answer could be wrong. The report is incomplete, and nothing is lost. The manual gives both ways on. |
| In Django, a page that links to a missing file answers 503. | That is the promise for a row whose file is missing. The admin, and a view that is marked `lists_files`, are exempt. |
| A worker that marks no job's start gets only cache misses after a delete. | It may still hold the deleted row, and only it knows when it has let go. A miss is never wrong, and renewing its token by time could serve that row. |
| Behind one address, and without Patroni, a missing synchronous replica is not noticed. | It is a stated assumption. A lone primary looks the same, and may have replicas that never take over, so refusing would stop sound sites. A takeover that loses writes counts as a restore: each is fetched back or listed. |
| `status` has a row for a store that is not configured. | It says that no key is behind there, which is true, and scripts index the four stores by name. |
| Two rejoins took over 5 minutes on a saturated disk. | Both ended `done`, and only a failover's report has a deadline. A repair that a starved store holds up is [an open bug](auditors-starve-a-weak-store.md) of its own. |
| `status` once died of SIGSEGV, after it had printed its answer. | `fdc510b` has a fix. It was one in 2,600 commands, and the records have no second, so there is nothing for a test to show. |

Catching up can get a starved writer's own writes refused (item 3.2). That does break a promise. We take it for [the same open bug](auditors-starve-a-weak-store.md), since the other site's copying reads that store too, but have not shown it:
one switch from behind at 500 writes a second had 8,603 client errors, on a machine that was saturated without it.

Two more were read in the same way:

| What happens | Why it stays |
| --- | --- |
| A file rots on its store's disk, with the size and ETag that were listed, and nothing reads it. | The manual has always excepted it. Only reading the bytes can show it, which no failover can do for every file in five minutes. It is never served, since each read checks the digest. |
| An upgrade marks a writer's tables as copied, though their first copy is unfinished. | That is how a repair knows that the site has kept no earlier form of its rows, and so replays them instead of undoing them. The changelog says to finish a first copy before the upgrade. |
