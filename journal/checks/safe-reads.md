# An independent check of safe reads and missed transactions

It ran on small labs, at commits 4339271b, d9e959d3 and 1495cf5b.

## Finds

Each showed in two labs of two at 4339271b, and not in its control.

| Find | Cause | At 1495cf5b |
| --- | --- | --- |
| `--keep stranded` on a withheld parent deleted children whose move to another parent was still a conflict. That move could then not be kept. | The cascade ignored open conflicts. | Fixed, in one run |
| An order that the new writer had changed lost its lines, with no conflict for them. | A missed transaction that only deletes is replayed row by row. | Still shows |
| A row that one missed transaction deleted and inserted again was served with its old text. | That counts as an update. | Still shows |
| `INSERT INTO left_out SELECT ... FROM adopted` committed, and counted rows that a failover then undid, at the gateway and in a Django job. An update in a savepoint that was rolled back, and Django's `CREATE TEMP TABLE AS`, counted them too. | A count relies on its commit's wait, and these commits do not wait. | Not run |
| A function's `RAISE` with code 55000, or 42501 at the gateway, told of such rows. | Those classes are taken to say nothing of rows. | Not run |

## What else ran

- **Rejoin.** Fifteen cases of cascades, cycles, triggers and keys. Both sites read alike, and `audit` agreed.
- **Reads of an unsafe commit.** Eleven of 16 forms waited at the gateway, and 8 of 11 in Django. One of the five is the documented count in an open transaction.
- **Load.** Seven readers and four writers ran through two switches, three kills of a gateway, a scribe's restart and a failover. None of 257 rows seen, or 259 acknowledged, was lost. Two earlier runs gave no verdict, through a mistake in the script. In one, a read of an untouched table took 3.3 s after another gateway was killed, and 4.9 s at the scribe's restart.
- **S3, once.** Puts, copies and uploads in parts read back rightly with three algorithms, and no date went back over 69 racing puts. The replies to a copy, a completion and `partNumber=1` of a file that is not empty lack the checksum. A redirect to `nope` is accepted.

## Leads left

- At a site that is cut off, `INSERT ... RETURNING` can get 57P03 with the message for reads. Nothing checked that it was rolled back.
- Django's requests, restores, and S3's dates under skewed clocks were not tried.
