# Counting the rows that list a key at risk

## The problem

`at_risk_keys` includes each row that lists a key which a failover would lose. No store has an index of links, so a controller took a census of its site's rows when it started: one shard after another, resting four fifths of the time.
That is hours for 440 million rows (computed), and the figure was null meanwhile. It was also wrong at that size. All but 100,000 listed keys shared 4 million counters, so with 32 million links each key at risk added about eight rows that do not list it.

## Options

| Option | Verdict |
| --- | --- |
| An index of links in each shard | Exact, and never null. It costs every commit, and a migration that rewrites 11 million heads. |
| Take the shards side by side in the controller | 32 million links on one core, after every restart. |
| Keep the census in the database | It is of use only while the journal reaches back to it. |
| **Each cell's auditor keeps its own cell's, and follows the journal for new rows** | Chosen past three cells. A controller that has restarted asks them, and so knows at once. |

An auditor that has restarted needs one to two minutes for a full cell (computed), and the cell's auditor at the other site answers meanwhile. A site of up to three cells still counts in its controller, with the same code, so that it needs no auditor.
Each link now takes four bytes, and only keys with one CRC-32 are confused. That adds about one row for each 130 keys at risk at the full size (computed).

The price is a call to each auditor for a `status` that finds keys at risk. In a stall of 57,000 keys each spends about 35 ms on it (computed).

## Still null while the standby is silent

Its watermarks speak only for stores that answer, and one that is silent may have lost everything. A figure there [has been a bug](bugs/nothing-at-risk-with-no-standby.md), so we left it.
