# How the commands reach a controller

## The problem

The commands matter most when half the controllers are dead, frozen or cut off. A frozen process is the hard case. Its
kernel still accepts connections and buffers whatever is sent, so a plain "send, time out, try the next" both hangs and
leaves an order in the buffer, to be carried out when the process wakes, perhaps hours later. `status` must also answer
in under 0.5 s, start-up included.

## Options

| Option | Result |
| --- | --- |
| Try each controller in turn, with a timeout | Not built. Each frozen one costs a whole timeout and keeps the order. |
| Send the order to all at once, with one id | Not built. The id stops a second start only where the record has arrived, and the frozen one still keeps the order. |
| Race the TLS handshakes, 0.3 s apart, and send on the first that finishes | Chosen. A handshake needs the process to be running, so a frozen one is sent nothing. A test reads the frozen socket and finds one TLS record, the ClientHello. |

A controller can still freeze between its handshake and the request. For that the command picks the operation's id and
sends the same id to the next controller, and the prompt adds the epoch that it showed.

The client is `http.client` on daemon threads. A thread pool joins its threads at exit, which would wait for the frozen
controller after all. The standard library also keeps aiohttp and asyncio off the path of `status`; a test checks that.

`status` asks all at once. It returns as soon as the writer's site answers with a majority of places. After any other
answer it waits 0.15 s for a better one, or 2 s if that answer came from a minority, because a site that is cut off
still names itself as the writer.

## Measured

Small lab, 80 ms link, 32 shared cores of an AMD EPYC at a load average of 100 to 108. Whole command, ten runs a row.

| Case | Fastest | Median | Slowest |
| --- | --- | --- | --- |
| All up, first lab | 0.30 s | 0.33 s | 0.40 s |
| All up, second lab | 0.25 s | 0.32 s | 0.44 s |
| The writer's site killed | 0.28 s | 0.35 s | 0.44 s |
| The writer's controller frozen, first lab | 0.42 s | 0.50 s | 1.08 s |
| The writer's controller frozen, second lab | 0.40 s | 0.54 s | 0.61 s |

With the writer's controller frozen, the 0.15 s wait takes it to about the target, and often over.

## What was wrong at first

- The first version let any refusal end the command. But after an order is accepted, a 401 from a second controller
  whose tokens differ would have printed "Nothing changed" while the site moved. Now only `unknown` can follow acceptance.
- `check` failed on every fresh lab. The lab returned before replication had attached, and a controller's first
  connection to the other site's cache timed out, with 0.45 s allowed. The lab now waits, and `check` reports a problem
  only if it shows twice.
