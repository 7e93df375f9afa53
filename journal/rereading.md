# Rereading the code before 0.3.0

A model that had written none of the code read the API, the console, the commands, Lorewiki and the lab whole, and every change to the rest since 0.2.0.
It looked for bugs first, and then for logic that was written twice.

## A limit that passed for "all"

Eight callers wanted every finding of some keys. Each asked the casebook for at most 100 a key, and none looked whether the answer was full. We noticed the
repetition first, and only then asked what the number guarded against.

A key has a line for each operation that lists it, and each audit lists a key that is still dangling. Lines come in the order of their keys, so one key with
hundreds crowds out the next. The controller takes a loss with no open finding or conflict for settled, and releases its stranded write. In the simulator, 250 lines on one
page made it drop another page's conflict at both sites, and `conflicts resolve --keep stranded` was then refused. 0.2.0 has the same code. No seed had found it,
since a seed runs few audits.

| Option | |
| --- | --- |
| No limit | The adapter's deadline grows with the limit, so a hung database would have held the caller with no useful bound. |
| Refuse a full answer | It would stop releases and repairs for as long as the lines stood. |
| Read on while a page is full | Chosen, as `Stores.findings_of`. The ordinary case is the same one call: 60 seeds kept their fingerprints. |

## Smaller faults

| Fault | Fix |
| --- | --- |
| One controller took an order unheard, and the next did not know the token. The command said "refused. Nothing changed." | It goes on asking once any copy may have been taken. |
| Two dots in one controller's host name raised a `UnicodeError`, which is no `OSError`, and ended a switch. | That controller is passed over. |
| A drill whose outage was never mended could give a write gap of `Infinity`, which is not JSON. | The gap ends with the run. |
| `--paths` listed packages by name, and missed those that the repair and the report had been split into. | It walks the folders. |

## Left as they are

- The judge has its own versions and exit codes, since it must share no code with what it judges.
- The console and the commands each word durations and follow an operation, in two languages. The page has no build step to share them through.
- A search for shared runs of six lines finds an interface beside its implementations, a migration beside its schema, and lists of constants.
  It did not find the eight callers, which shared one line.
