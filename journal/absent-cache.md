# Writes while a cache node is away

## The problem

A write that cannot evict its key records a `Distrust`, and waits until every reader has heard. It could not rely on an earlier write's record: an auditor may have emptied the node since, and a reader filled it with the old row.
So each write of that shard paid the wait for as long as the node was away.

| Option | Verdict |
| --- | --- |
| Record the `Distrust` beside the intent | Saves one round trip of two, and only for a carried put, whose version comes at once. Not built. |
| A flag that an auditor lifts | Every guard would have to stop relying on it first, which needs a second kind of lease. Not built. |
| **Demand a mark that lies ahead** | Chosen. Readers and auditors need no change. |

## Why it is safe

A reader believes a node only once its mark has reached the demanded version. It can get there only by being emptied, and an auditor empties it only once every shard that may fill it has settled all writes up to that version.
So a write below that version has committed or failed before the node holds anything that a reader believes. A later record may therefore never lower the demand.

## How far ahead

A guard measures how fast versions advanced since its last record, and asks for one second's worth, at most 5,000. Its first record asks for none, so a single timeout costs what it did.
We first forgot that writes can stop: at ten heartbeats a second, 2,000 versions would keep the node out of use for 200 s. The scribe now skips what is left of them after 2 s.

## Result

In the simulator, at 80 ms and 100 bare puts a second, the median write takes 0.18 s. With the node away it took 0.27 s, and is now within a tenth of the usual time.
A guard that writes under once a second gains nothing. tests/simulation/test_absent_cache.py gives a stale read if the scribe ignores the demand, and times out if it does not skip.
