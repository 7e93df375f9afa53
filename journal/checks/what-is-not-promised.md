# Which known issues are no bugs?

A study of the known issues of 0.6.1 said that some have no fix, and that others are what plain PostgreSQL or Django does too. Somebody who had written neither the study nor the code tried each claim. Rows are counted through docs/known-issues.md at c762923b.

Plain PostgreSQL was 15.18 with a hot standby. Django ran on a lab, first with its own backends before any adoption, and then with ours. Each case ran once.

| Row | Claim | Verdict |
| --- | --- | --- |
| 3, going on alone | No fix | Agreed. It stays a known issue, and the refusal says too little. |
| 29, a put in doubt | No fix | Agreed. It is not promised. |
| 28, a starved Cassandra | No fix | Agreed for 12% of a core, **but not for the bursts at 25%.** |
| 38, a starved machine | No fix | **Not shown.** It stays a known issue. |
| 41, a disk that hangs | No fix | **Wrong.** It stays a known issue. |
| 6 and 33, late requests | As in Django | Agreed. They stay known issues. |
| 14, `cache.add` | As in Django | Agreed, but only as under `ATOMIC_REQUESTS`. It is not promised. |
| 21, a lapsed `CHECK` | As in PostgreSQL | Agreed. The row itself was untrue. It is not promised. |
| 25, a temporary table | As in PostgreSQL | Agreed. It is not promised. |

## No fix

**Row 3.** The simulator ran two histories: west was stopped, east took one more put or none, and east and the witness were lost. West's answers were the same in both, word for word, so it can only serve the older version or withhold every key. It withheld every key until `--accept-missed-deletes`, and the rejoin replayed the put.
But the refusal and the option's help spoke only of deleted keys. An operator who accepts those is not told that keys may read as older versions.

**Row 29.** A bare put never committed, east and the witness lost power, and the witness came back empty. The rejoin made both sites members and named `--give-up-on`. Both answered "unavailable" until then, and the older version afterwards. `put_the_old_site_back_to_before_an_answer` ends the same way with a put that was acknowledged, so closing the line unasked would hide a loss. The runbook and the guarantees already say so.

**Rows 28, 38 and 41.** The study's reason is that no timeout tells a slow machine from a failed one. That is true, and proves nothing here: a takeover on a wrong suspicion loses nothing, and the product already replaces crawling nodes by a timeout.

- Row 41 was tried, with a library that makes `fdatasync` hang. `IDENTIFY_SYSTEM`, which the takeover script asks, still answered in 12 ms. A commit, which had taken 14 ms, had not ended after 3 s, and the log's flush position stood behind its insert position. So a probe can see it. docs/stores.md says that a node that is "silent or crawling" is given up, which a reader would take to cover this.
- Row 38 was not tried. [The journal](../failing-nodes.md#not-fixed-a-machine-that-is-short-of-processor) names a signal that would show it, and a reason for not using it. That is a choice.
- Row 28 was not run again. By [its own figures](../bugs/auditors-starve-a-weak-store.md) the store fails by itself at 12%, which no harness can mend. At 25% it bears the writes alone, and fails 180 of 857 beside the auditors, where another limiter failed none of 861. That half is ours.

## As without siteswitch

**Rows 6 and 33.** Did a delete run after its client had hung up?

| | Plain Django | Ours |
| --- | --- | --- |
| `wsgiref`, after a later save | Yes | Yes |
| gunicorn, with no body | Yes | No |
| gunicorn, behind an unread body of 30 MB | Yes | Yes |

Ours is never worse, and docs/django.md states both limits.

**Row 14.** A request adds a key, changes a row and deletes the key, and another then adds it from a query. What does the cache hold afterwards?

| | An update | A delete |
| --- | --- | --- |
| Plain Django, at its default | The new row | No row |
| Plain Django, `ATOMIC_REQUESTS` | The old row | The deleted row |
| Ours, with either setting | The old row | Nothing |

So the claim holds only against `ATOMIC_REQUESTS`: our middleware makes each request a transaction, which opens this race for a site that had none. docs/django.md says that it does, and what a release spares. No deleted row is served, so no promise is broken.

**Row 21.** PostgreSQL refused both to restore its own dump of such a row and to update it. The row said that it "can be neither replayed nor kept in a conflict", which sounds like a loss. On a lab, west missed two such inserts, one beside a delete, and went on alone. The rejoin was `done`, with all three rows as conflicts, and the deleted row at neither site. `--keep stranded` was refused with the check's name, and was `done` once the check had been dropped. docs/adoption.md says as much.

**Row 25.** A hot standby refused both the temporary table and `nextval`. Ours allows the table, and refuses only the draw, with 25006.

## Tests

The expected failures of rows 14, 21, 25 and 29 became tests of the stated behaviour. Those of rows 3, 6 and 28 stay.
