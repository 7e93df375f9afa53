# An independent check of the S3 gateway, adopted buckets and the application's cache

It read f4444acd and ef9d2704, and ran labs of cd9616aa and c893c22a on a heavily loaded machine.

## Finds

Each showed in two runs of two on c893c22a, and not in one run without its trigger.

1. After the blob store pauses for 4 s, a file's bytes change while its date goes back, and `If-Modified-Since` gets 304: 3 and 4 files of 5. A put is dated once, however late it commits.
2. A cache in cluster mode is emptied on one node only. 50 of 100 entries outlived two moves, and `/writable` answered 200.
3. If the cache's user may `FLUSHDB` but not `SET`, a switch succeeds and neither site is writable.
4. After `adopt --remove`, the gateway serves headers that have since been replaced in the bucket. A rename keeps them for good.
5. A resent abort gets 404, though its first try got 204.
6. `adopt` drops `x-amz-website-redirect-location`, and does not say so.

Seen once: `--remove` percent-encodes a UTF-8 `Content-Disposition`. A copy that is resent after its replay gets 200 with no ETag. Of 40 copies of one file onto itself, eight at a time with no retries, 7 got 503; Garage alone refused none.

## What held

- The eight scripts of K130, K184, K185, K186, K188 and K192.
- Names and bytes of up to 18 objects, with folder markers, through repeated adoptions and removals.
- Eight calls that a failover lost, each resent before and after its repair. A completion resent after a switch.
- A switch away from a dead cache, and to a full one. One to a cache that lacks its replicas was refused.

## Changes to existing checks

These were read, not run.

| Change | Verdict |
| --- | --- |
| f4444acd | It only adds tests. |
| ef9d2704, odd names | Stricter: the folder marker must be there. |
| cd9616aa, the archived object | The same assertions, but the second `adopt` now goes through the proxy, so changed headers are not met. |
| cd9616aa, the cache's URL and the upgrade | As strict, and stricter. |
| 19db30f4, restores, ambushes at `Settle`, the scale run, `famished-content` | Stricter. |
| 19db30f4, bursts | Stricter, but it compares key and data, not the request. |
| 19db30f4, puts in doubt | Stricter, but it does not ask whether the outcome was absent. |
| 19db30f4, the judge's carried puts | New. Any restore of rows exempts the whole run, later puts too. An incomplete failover exempts all later ones. |

## Not tried

The scripts of K158, K187, K189 to K191 and K193 to K195; `--keep stranded`; dates under skewed clocks; `--remove` at a rebuilt site; a gateway that dies during a completion; SDKs other than botocore.
