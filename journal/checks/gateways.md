# An independent check of the gateways and adopted buckets

It ran on small labs at 18272c12, on a heavily loaded machine.

## Finds

Each showed in at least two labs.

| Find | Cause | Without the trigger |
| --- | --- | --- |
| With rows stalled, a failover loses a committed `setval` made by a `SECURITY DEFINER` function or under `SET ROLE`, in a procedure or `DO` block that commits, or before `DISCARD SEQUENCES`. | `moved_numbers` needs the login's right and a `currval`. A procedure's commit passes no guard. | Eighteen other forms held. Two runs with no stall lost none. |
| K195: a cache returns from an old snapshot and refuses writes. All 120 probes of `/writable` passed over an old entry. | An error reply is taken for silence. | None of 120 |
| K194: a switch to a site with no gateway ends `done`, if another guard runs there. | Any guard counts. | Refused |
| K191: if both sides change only headers, or put the same bytes with other headers, `adopt --remove` keeps one side's and names no clash. | Only ETags and bytes are compared. | One side's changes were carried. |
| K193: `redis://HOST:6379?1` has database 0 emptied. | A parameter with no value is ignored. | `/1/` empties database 1. |
| K128: a cast to `regclass` fails with 42P01, naming a row that a failover then undoes. | Class 42 is taken to say nothing of rows. | The other errors waited. |
| The standby swaps two columns' names. After a failover, undoing that by hand exchanges every row's values. | The failover puts values back by name. | A plain rename was undone rightly. |
| The writer drops a column and gives its name to another. After a failover, the other's old name has stale values, and the report names only the table. | The rows still fit. | A plain rename withholds the tables. |
| The manual's mend for that plain rename is refused at both of the gateway's ports. It works on the database itself. | One port needs whole tables, and the other a standby. | Not run |

`--remove` also silently percent-encodes a UTF-8 header that Garage refuses.

## What held

- **K184 and K185.** Forty races each, the first across two gateways. Twelve aborts won, and 28 completions.
- **K186.** Four lost answers, with the source or target changed before the resend.
- **K187.** Twenty-seven wrong completions or parts, and five other calls, were refused and changed nothing.
- **K188 and K192.** Their scripts, once. No date went back in 35 looks during 90 racing puts.
- **K189.** JavaScript's `Upload` with three settings for checksums, and Java's multipart client with three sizes. JavaScript's put with `é` in a header is refused.
- **K190 and K191.** Names, bytes and markers of up to 45 objects, through a removal before `adopt`, a switch and an emptied bucket. Headers with runs of spaces or Unicode spaces were taken out after Garage refused them. The gateway refused the latter too, and `--remove` collapsed the former in metadata.
- **K193.** Of 21 URLs, 11 were refused, six emptied database 1 and one none. Two with no number emptied 0, as did the find.
- **K194.** Eight faulty caches refused the switch. With two others it went ahead, and the site was writable.
- **K168.** Five kinds of object each refused a switch.
- **K128.** Eighteen of 19 forms showed no unsafe row, apart from the documented counts. With no fault, all 19 answered as on tables that are not adopted, reached directly.
- **Renames.** Of nine cases, six had the right rows once mended, one withheld the tables as documented, one is the swap above, and one timed out before its mend.

## Leads left

Dates under skewed clocks, a gateway that dies in a completion, `--remove` at a rebuilt site, and a rejoin after a rename.
