# Failed reads at a healthy standby

## The problem

With nothing killed, `bench death` counted 21 failed reads in 6,225. We logged the answers at 500 writes a second. All 18 were 503s at the
standby: 13 files and 3 pages whose body had not arrived, and 2 pages that listed such a file. None came from an undecided delete,
which was our first guess.

Rows cross the link at once. A file follows only when its fate is safe and an auditor has fetched it. The row has evicted the older
cache entry by then, so about 4% of the standby's reads of files failed. A file that changes several times a second could always be ahead of its bytes.

## Options

| Option | Verdict |
| --- | --- |
| Serve the newest whole revision | The standby may trail, but a row whose body is missing is promised to be unavailable. A page would still fail for a file that it lists. |
| Evict only once the body has arrived | It helps only keys that are cached. |
| Fetch the body from the writer | Every web process would need the other site's stores, and a backlog would send all reads over the link. |
| Read the key again after a pause | A busy key's newest row is again ahead of its body. |
| **Wait for the body of the row that was read** | Chosen. That row was live after the read began, so it may be returned. |

A read waits only at the standby, and only while the version is above one of the site's watermarks, so a real loss is still refused at once.
It looks eight times in 1 s. After one wait in vain the process stops waiting for 3 s, so a store that is far behind is not polled by every read.

## Result

In three runs of 22 to 25 s on a busy machine, at 333 to 400 writes a second, none of 8,400 reads at the standby failed. On a machine so overloaded that uploads
took 3.4 s at p99, 13 of 3,300 did. At the full rate on a quiet machine, six runs had 0, 7, 0, 17, 0 and 4 failed requests of any kind in about
70,000 each. We did not trace those. The web processes were near the load at which they refuse requests.
