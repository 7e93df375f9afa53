# The harness's own calls filled a thin link

## How it showed

An independent check capped every link of an `ha` lab at 0.7 Mbit/s, and no write was acknowledged for 8 s. We blamed the parcels' budget, which starts wide. That was wrong.

## Cause

With three keepers in each place, the same lab sent 198 KB/s between the sites with no writes at all, and the link carries 87. Each node asks every keeper for its tip five times a second, each guard renews its leases, and the scribe sends ten heartbeats.
Every one of those holds the journal's whole state, about a kilobyte. The entries queued among them, and after 2 s the scribe called itself cut off.

## Options

| Option | Result |
| --- | --- |
| Poll the far keepers more rarely | Not built. Failures would be noticed later, and the leases would still need the state. |
| Send only what has changed in the state | Not built. Its marks change ten times a second, and three kinds of message would each need a base. |
| Compress each connection between places as one stream | Taken: zstd at level 1, with a window of 32 KiB. It is a few lines, and covers every call. |

Connections within a place, and those for parcels and the stores' data, are left as they were.

## Figures

One run each, with 14 clients that upload files of up to 10 KB one after another, on a lab with two of each node and three keepers in each place.

| | Before | After |
| --- | --- | --- |
| Idle, KB/s: writer to standby; back; writer to witness; back | 198; 160; 87; 147 | 19; 17; 10; 11 |
| At 0.7 Mbit/s for 12 s: puts acknowledged; refused | 18; 1,890 | 571; 0 |
| The slowest put, s | 11.6 | 0.8 |

## What is left

A link must still carry the intents, and a place with three keepers gets each three times. One that cannot is as good as cut.

## Test

`test_what_calls_repeat_crosses_between_places_only_once`, in tests/test_network.py.
