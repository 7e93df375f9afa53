# The console and the report's way out

## The problem

Page titles are written by strangers and end up in an operator's browser, terminal and spreadsheet, next to a button that
moves the site. A report can have 600,000 lines. The console must work with the other site and the internet gone.

## Choices

- **A bearer token in session storage, not a cookie.** A cookie needs a defence against cross-site requests and a session
  store that two sites would have to share. A header needs neither. The cost: a download cannot be a plain link, so an
  export passes through the browser's memory.
- **Plain modules and one element builder, not a framework.** There is no build step and nothing to vendor. The policy
  requires Trusted Types and the page defines no policy, so assigning `innerHTML` throws.
- **The controller pages and searches.** The browser holds 100 lines, and the command holds one 64 KiB chunk.
- **A broken stream aborts the connection.** An error after the first byte cannot change the status code, and a clean end
  would let part of a report pass for all of it. The command exits 6.
- **CSV keeps titles exact, apart from one leading apostrophe.** Escaping control characters there too would make `cat`
  safe, but would corrupt titles for every program that reads the file. They are spelled out only on a terminal.

## Measured

600,000 lines put straight into a lab's PostgreSQL casebook; 32 shared cores of an AMD EPYC at a load average of 79; one
run each. The controller's peak memory after all three exports was 106 MiB.

| What | Time | The command's peak memory |
| --- | --- | --- |
| `report --format jsonl` | 6.0 s | 26 MiB |
| `report --format csv` | 4.1 s | 25 MiB |
| `report` | 6.6 s | 26 MiB |
| Console: the first page | 0.64 s | |
| Console: search for one key | 0.53 s | |
| Console: filter to a finding that 60 lines have | 3.9 s | |

The last row is slow because the casebook filters by state and by key but not by finding, so the controller reads every
line. Moving that filter into the query is the next step.

## What was wrong at first

- The plot always spanned two minutes, so for its first minute it was nearly empty. It now starts at 10 s and widens.
- A writer that has lost its second place shows as `fenced`, and the console offered to rejoin it. The right button there
  is "Go on alone".
