# A record through both gateways and Django

A checker who wrote none of the product recorded what clients sent and got back while nodes and sites failed, at the defaults, and held the record to the promises.

**In 134,246 requests, with 39,645 acknowledged writes, no client got a wrong answer and nothing acknowledged was lost.** The operator got one wrong answer, [below](#a-report-that-is-asked-for-too-early).

## The clients

About 30 threads use the SQL gateway, the S3 gateway and a Django site with its storage and cache, at both sites. They make transfers between accounts, delete with cascades, truncate, and draw on a sequence that no column owns.
They put files of up to 6 MB, whole or in parts, and race for keys with `If-Match` and `If-None-Match`. The first run had no truncation, unowned sequence, parts or conditions.

```sh
python journal/checks/ways-in/record.py FOLDER whole ha
python journal/checks/ways-in/judge.py FOLDER --plant
```

The judge holds that only the writer acknowledges, that a refused write is never seen, that transactions are whole and last, that no number is given twice, that nothing deleted is read, that the writer shows the newest write,
that one conditional put wins over a version, that an unavailable file is in the report, and that both sites end alike. With `--plant` it judges 18 spoiled copies of the record. It caught 107 of the 108, and the one that it missed, in the last run, was not traced.

## The runs

| Scene | Code | What failed or moved | Requests | Acknowledged |
| --- | --- | --- | --- | --- |
| `moves` | 4f7d6bae | Two switches; a power cut with stores 3 s behind, a cut and a freeze | 15,062 | 4,906 |
| `troubled`, `ha` | A draft of 5679585c | Four switches and two power cuts, each with a node killed or frozen during it or just after. The old site was back within 7 s. | 23,342 | 7,966 |
| `moves`, PostgreSQL 16 and 18, two workers | 54641fa5 with that draft | As the first, with three switches | 15,149 | 4,652 |
| `armed` | a53b8dbf with that draft | Armed failovers after a power cut, a cut and a freeze | 14,145 | 3,523 |
| `restored` | 5679585c | Each database and the standby's blob store went back to a backup; a switch; a power cut | 20,125 | 4,674 |
| `whole`, `ha`, two workers | ed8fcb29 | Each kind of node killed and frozen, at the writer and then at the standby; three armed failovers; a new witness and new keys, each followed at once by a power cut; four switches | 46,423 | 13,924 |

The longest gap between acknowledged writes in a switch was 2.6 s. The load average was mostly 50 to 150 on 32 cores, so no time here is a measurement.

[Later runs](last-reviews-of-0.7.0.md#the-records) added host names, TLS and a deployment with no witness.

**Not tried:** several cells; Cassandra; an adopted bucket; public files; a new site; a rolling upgrade; resends with idempotency keys.
No run lost an acknowledged put, so the rule on unavailable files had no case to judge.

## A report that is asked for too early

In two of the last run's three armed failovers, `status` named the new writer, and `report` then gave a complete and verified answer that was not this failover's. Once it said that no failover had run, and once it showed the one before.
Whoever waits for the writer and then reads the report is told that nothing is lost. We saw it by reading the record. The judge does not check it.

`Controller._latest_report` takes only operations whose `report` is set, and a failover sets and saves that after the promotion. In the simulation the window is 0.1 to 0.4 s, for an ordered failover too. Its own command waits, so only a second observer meets it.
tests/simulation/test_early_reports.py shows it, with controls. It has been fixed: a failover that has moved the writer is now the latest report, and says that it is still running.
