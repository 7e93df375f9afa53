# A web process that has not filled its memory

On a real cell, restarted web processes took reads about 30 s after their start, while their database's machine was starved. Their cold reads then swamped it, and 700,000 failed in four minutes, though the other site had been serving them all.
We infer that the filling had lost patience, which it does so that one dead store cannot keep a process from serving.

| Option | Verdict |
| --- | --- |
| Never give up | With the other site lost too, nothing would serve the keys that could be read. |
| Give up only if the other site is not serving | A process does not know what the other site's web processes do. |
| **Fail `/serving?prompt`, and pass `/serving`** | Chosen. The balancer already prefers prompt servers at either site, and falls back on the others. |

A process is prompt once its first pass has ended with three quarters of its keys, or else after one slow pass, whatever that brought. This has not been run on real machines.

## Two faults of reads that remain

A read at the standby still waits up to a second for a body that is on its way. To answer 503 at once would help only behind a balancer that then asks the other site, and HAProxy retries among one site's servers.
To fetch the body from the writer would serve a row whose content is missing, which is promised to be unavailable.

A frozen process still keeps the reads that it has in hand. HAProxy cannot send a second copy of a slow read, and a short timeout would end every read of a large file that must first be checked.
