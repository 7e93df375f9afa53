# Room for slow clients

## The problem

A web process counted what each connection tied up, and beyond 192 MiB dropped those that had stood still for a second. The count was a guess from the bytes received:
250 half-sent rows were counted as 63 MiB and took 1,113. And a client that reads 12 KiB a second stands still for seconds at a time, so a full room dropped it.

| Option | Verdict |
| --- | --- |
| Correct the count, and go on dropping | It drops clients that are moving. |
| Reserve each upload's declared size, and refuse the rest | 190 stalled uploads would stop all others for a minute. |
| **Spool uploads once they share 32 MiB, and refuse transfers at the door** | Chosen. An upload then costs about 32 KiB however much of it has come, so thousands fit. |

There are three budgets. Admitted transfers have 128 MiB, and up to 160 with the small responses that are never refused. Uploads in memory have 32. Half-sent heads and queued requests have 48, and
only there is a client dropped to make room, since there is no request yet to refuse. While the room is full, a client may stand still for 15 s instead of 60.

Progress is what the client has acknowledged, which the kernel reports. The kernel's send buffer holds megabytes, so waiting for room in it says nothing for minutes.
