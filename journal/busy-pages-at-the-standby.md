# A busy page at the standby

**The problem.** In [run C](full-size/run-c.md) the busiest page had 5% of the reads and ten edits a second. Its row reached the standby before its content, and by the time that the content came there was a newer row.
Its readers waited for up to a second, or got 503 and went to the other site. At Zipf 1.0 the whole site's p99 was 724 ms, against 108 at 0.8, and 27,510 reads failed in 19 s.
We infer this cause from the number of reads sent on, which matched that page's share at both skews. The readers do not record why they were refused.

| Option | Weighed |
| --- | --- |
| Serve the older copy that the process holds. | It costs nothing. But another process may have served a newer version, or this site may have acknowledged one before a switch, and a delete between the two may be forgotten. |
| Render the content, and cache it. | It is the cheapest for readers. But a cache entry says that the key is whole in the stores, so after a failover the site would serve a page that its report calls dangling. |
| Render every page that trails, and keep nothing. | A stalled store would put the rendering of every edited page on the web processes, for each read. |
| **Render it only while its reads overlap, and keep nothing.** | The row's digest vouches for the bytes, and overlapping reads share the work. Each such round still asks the primary and the content store. |

A page that lists a file which has yet to arrive still waits for it. The gain has not been measured at the full size.
