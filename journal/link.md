# The link: a relay that the product cannot see

Every byte between places has to cross a link with a delay, one shared cap, cuts, and a lag for each store. `tc netem`
needs privileges that a test run may lack, and cannot tell stores apart without more plumbing. So one uvloop process
relays TCP, and each place's configuration names the other places by the relay's addresses. A test reads the real
sockets of every process, across two switches, and fails on any that ends in another place.

## Delay and cap

Each direction has one start-time fair queue, then a delay. Opening a connection costs a round trip, as it does on a real
network; a relay that skips this flatters every reconnect. Round trips of 1,000-byte messages, set to 80 ms, over 5 s:

| Messages/s | Cap, Mbit/s | Bulk connections | Median, ms | p99, ms | Bulk rate, Mbit/s | Relay's CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 1,000 | 0 | 80.9 | 82.7 | | 5% |
| 2,000 | 1,000 | 0 | 80.6 | 83.7 | | 24% |
| 20,000 | 1,000 | 0 | 81.0 | 82.8 | | 47% |
| 2,000 | 1,000 | 1 | 82.0 | 84.1 | 1,000 | 46% |
| 2,000 | 1,000 | 32 | 82.3 | 85.6 | 1,000 | 46% |
| 200, on 2 connections | 20 | 32 | 865 | 1,634 | 20 | 19% |

The last row is what fairness by connection means: each of the two wanted 100 KB/s, and a 34th of the link is 73. The relay
gives the journal no priority, because a real router would not. On a thin link the product must limit its own copying.

## A lag is a gate

Delaying each chunk by N seconds makes a stream trail by N. But a cold Cassandra session took 1.45 s through the link, about
18 round trips, so it would trail by 36 N, and would time out first. The gate holds for N, opens for a burst, and holds
again. Seconds from an acknowledged write at east until west served it, at 4 writes/s (taken before the
burst was last lengthened, as told below):

| Lag | Least | Median | Most |
| --- | --- | --- | --- |
| none | 0.15 | 0.22 | 0.33 |
| rows 0.5 | 0.22 | 0.23 | 0.64 |
| rows 3 | 0.22 | 1.56 | 3.04 |
| blobs 3 | 0.33 | 1.82 | 3.32 |
| blobs 12 | 0.22 | 4.90 | 12.29 |
| cache 3 | 0.22 | 1.46 | 3.22 |
| content 6, warm sessions | 0.21 | 3.21 | 6.51 |

Content was the hard case. Cassandra drops a write that has waited past its timeout and sends hints only every 10 s, so the
auditors' own copy has to get through, on a session that they open only when they first need it. The most, for a lag of 3 s
with cold sessions:

| The burst | Most, s |
| --- | --- |
| Fixed, but longer while bytes are queued | 10.3 |
| Also open for 8 round trips after a new connection | 7.4 |
| Also at least half the lag (a wrong guess, taken out again) | 7.3, 7.4, 7.4 |
| Open for 8 round trips and 1 s after a new connection (kept) | 4.8, 6.6, 4.9 |

The login fitted in the burst; the batch that had waited behind it did not. The cost of a gate is that a site killed during
a burst loses little. A test that needs a certain loss uses `stall`.

## What is held, and for how long

Nothing is dropped from the middle of a stream. A cut stops the sending and the relay stops reading at 256 KiB, so the sender
feels backpressure. Two things are dropped whole, as they would be for real: a connection whose caller gave up before it could
open, and what a killed store or place had not yet got onto the wire. Without the second, `stall`, `kill`, `unstall` would
deliver a dead site's writes.

## A bug

In the `ha` lab the link's control socket refused connections, while the process lived and logged nothing. Nothing referred
to the server objects, so they could be collected. Keeping them ended it.
