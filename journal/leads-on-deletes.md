# Recorded leads on deletes and takeovers

| Lead | Result |
| --- | --- |
| A `DELETE` and an `INSERT` of one key wait for no reader | [Fixed earlier](bugs/repeated-row-delete.md): any `DELETE` statement makes its commit wait. |
| A function that deletes no row never reaches the guard | [Reproduced and fixed](bugs/routine-s-delete-passes-for-a-read.md) |
| A replay leaves the cache older | [Fixed](bugs/replay-leaves-the-cache-older.md) |
| An `AttributeError` beside a deposed primary | [Reproduced and fixed](bugs/takeover-gives-an-attribute-error.md) |
| L17: an incomplete failover splits a transaction | [Fixed](missed-transactions.md). Its report is still incomplete until the rejoin, since nobody else has the writes. |
| L9: a backup from before a rejoin of 0.5.0 | Only read. A backup that is older than the journal gets a full copy, which brings the other site's tombstones and requests. A newer one is still exposed. |
| L22: an asynchronous replica takes over | Only read. Its losses are listed. Behind one address and without Patroni, nothing tells it from a replica for reads. |
| L30: a starved database is not replaced | Not tried |
| L66: four untraced observations | Not traced further |
