# Lorewiki's web server

## The problem

400,000 reads a second is a matter of cores, and we aimed for 12,000 cached page reads a second on each. The server must
also keep promises of its own: names are compared byte for byte, and a client that is still uploading must see its 307.

## What we measured

Requests/s for a fixed 3 KB answer, with the server held to one core of a shared 32-core machine that was otherwise nearly
idle. `wrk` used 64 connections, and each figure is one run of 2 s.

| Server | Requests/s |
| --- | --- |
| granian 3.0, RSGI, embedded | 34,200, 26,500, 36,400, 39,800, 41,600 |
| aiohttp 3.14, low-level server | 18,000, 21,300, 20,400, 26,000, 27,400 |
| granian 3.0, ASGI, embedded | 15,800, 20,700, 24,600 |

We had planned on RSGI, and it is the fastest. Two tests ruled it out:

- It hands over only a decoded path, with invalid UTF-8 replaced. `%FF` and `%EF%BF%BD` become one title, so a request that
  should be refused would overwrite another page.
- When it answered a 100 MiB upload without reading it, the client got a broken pipe instead of the answer. To that client
  a refusal would look like an unknown outcome.

Its ASGI mode has the raw path, but was no faster than aiohttp, and granian calls its embedded server experimental.

## The choice

aiohttp's low-level server, which the controllers' API already depends on. It gives the raw path, and reads and drops the
rest of a refused upload.

## The result

The target is not met. These runs were made while other work overloaded the machine two to four times, so they count
requests for each second of the process's CPU time. They used 128 connections and pages of about 2 KB.

| Path | Reads for each CPU-second |
| --- | --- |
| Lorewiki and the guard, 1,000 pages cached in Valkey | 5,700 to 9,000 in 20 runs; the median is 7,600 |
| Lorewiki over a dictionary in place of the guard | 14,500, 17,400, 17,400 |

The second path gave 16,900 to 25,200 a second on the quiet machine. A sampling profile of the first shows no hot spot:
about half is aiohttp and its socket writes, a fifth the guard and its cache client, and a tenth Lorewiki. The two
methods disagree on the guard's share, so measure again on a quiet machine before tuning either.

## A known gap

If a chunked upload turns malformed after its first bytes have been read, aiohttp does not tell the handler. Nothing is
written, but the client waits for the 60 s stall limit unless it closes its side.
