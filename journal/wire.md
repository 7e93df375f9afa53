# Why the processes do not speak gRPC

## Problem

`network/` is a hand-written call layer, in a project that prefers well-kept libraries. It was written first and justified later: a
review asked why it exists, and found no answer. So we measured the two libraries that could replace it.

## Options

[`wire/compare.py`](wire/compare.py) sends one intent and gets its admission, with msgpack, over mutual TLS on loopback. The figures are
calls for each CPU-second, caller and answerer together, in three runs of 20,000 on a busy machine.

| Layer | One call in flight | 50 in flight |
| --- | --- | --- |
| Frames on one TLS connection (ours) | 32,200, 33,500, 34,000 | 103,900, 143,400, 143,500 |
| aiohttp, one POST for each call | 6,400, 7,400, 8,000 | 6,000, 7,600, 7,900 |
| grpcio 1.86, asyncio, unary calls | 860, 890, 910 | 1,490, 1,780, 1,830 |

Ours gains with load because the frames of one turn of the loop leave in one write. A stream over gRPC or a WebSocket would batch too, and
was not measured. It would still need our call numbers, timeouts and replies, which are most of the file.

## Choice

Ours stays, and speed is the lesser reason. Three of its answers are facts that the promises rest on:

- `NotDelivered`: the call never left. Only then may a write, or an order, be called refused rather than unknown.
- `NotRunning`: the machine turned the connection down. That, and never silence, lets a site [go on alone](going-alone.md) without waiving deletes.
- `Restarting`: the peer said which call it began last, so a [rolling restart](rolling-restart.md) fails no write.

gRPC reports all three, and a reply that was lost, as `UNAVAILABLE`. Calls to one peer also start in the order in which they were made, so a keeper
rarely sees an entry before the one that it follows.

## Cost

About 370 lines and their tests, and no client in another language can speak to a keeper. Those use the [guard over HTTP](guard-forms.md).
