# An armed failover

## The problem

After a power cut, a failover opened writes 0.8 s after its order, and the order came when somebody woke up. The study of
[the waits](waits.md) put the bound at 3.3 s from the cut: no delete can be answered until the witness's read lease of 3 s has
ended. The target was 5 s, with no operator, and with the decision still an operator's.

## The design

`arm` puts the decision in the journal's state. Each controller of the standby watches for the evidence, and fires by claiming an operation whose id follows from the
arming. Its scribe then asks for promises, has each cell count what it lacks of the sealed journal, waits for the `before` hooks, and only then sends the opening.

| Question | Chosen | Lost, and why |
| --- | --- | --- |
| What is evidence? | Most keepers of both other places have run for that long with no newer safe version. Each checks again as it promises. | The time since a scribe last reached the keeper. It misses a writer that sends and hears nothing. |
| When is the loss counted? | After the promises, which fix the journal's end and move nothing. | From `status` beforehand: the model's `COUNTED_BEFORE_THE_SEAL` loses a write that was acknowledged meanwhile. After the opening: the old site can then no longer resume. |
| What is counted? | Committed puts that lack their row or body and have no parcel, unless a later write that is kept has replaced them. | `at_risk_keys`, which counts by watermark and includes every write in flight. At a consent of 0 it would decline under any load. |
| Who fires? | A controller. | The scribe, as the study had it. It has no hooks, history or verdict on readiness, and each would have needed a second home. |
| What makes it fire once, with the writer away? | The casebook takes the failover's id once. The journal is told when a writer is back. | A fact on the keepers' disks, which a takeover would read with its promises. It needs a new format, and misses a firing that no keeper promised. Tying the arming to one epoch: a spare scribe would disarm it. |
| How does `disarm` work with the writer away? | A note in the standby's database. The firer claims and then reads the note; `disarm` writes the note and then looks for the claim. | Refusing it. With `--after-s 600`, that is just when an operator wants it. |

The options that lost were dropped on paper or in the model. None was built.

## What the study's evidence missed

These three were found by reading, and each has a script in `tests/simulation/test_armed.py`.

- **A switch's pause.** The old scribe closes its epoch, so nothing becomes safe for up to 60 s. The arming would have turned a slow planned switch into a lossy
  one. An append that leaves nothing unsafe now counts as a sign of life. A deaf scribe always has something unsafe, so that fault still fires.
- **A cold start.** The standby and the witness may come up minutes before the writer. A keeper counts only while it has run without a break since it last heard a
  scribe. That is also what a complete report needs.
- **Links that all come back at once.** Both keepers then have the evidence at the first instant, before the writer can resend. The firer must have been in touch with both for 3 s.

## Wrong guesses

- **"It has one try, so whatever goes wrong, the old site resumes."** The independent check healed the link while a `before` hook ran. The old site resumed, the hook then
  stopped it, the opening failed on its stale promises, and no site wrote. Once the hooks have run, the scribe now stands again, with new evidence and a new count, for
  `--after-s` and 10 s more. Holding the seal with empty appends would not do, since a scribe that has just started takes over at once.
- **"The old site acknowledges nothing that began in the last 3 s."** Two seeds in 90 broke the simulator's first rule. A deaf writer had got its answers when the cut
  healed, just after the promises. Those writes were in the sealed journal and were counted, so the rule was wrong. It now judges what the keepers can have heard.
- **"Deletes open with the puts."** Not if the old site sends and hears nothing. Its readers learn of new entries from their own keeper, so the witness does not find them
  deaf until the opening, and their last lease then runs out. In the simulator, puts took 4.2 s and deletes 7.2. Nothing in that is particular to an armed failover, and it is left.

## Measured

`siteswitch bench armed --rate 500 --pages 5000`, once, at 80 ms and a consent of 0, on a shared machine with a load of 56 on 32 cores. Seconds from the old site's last answer:

| Fired | Promised | Counted | Opened | A page | A file | A delete |
| --- | --- | --- | --- | --- | --- | --- |
| 3.19 | 3.30 | 3.52 | 3.63 | 4.44 | 4.51 | 4.73 |

The count costs 0.2 s there, and one round trip in the simulator when the witness must be asked about parcels. The rest is the ordinary failover.
The bound could be approached only by promising before the 3 s have passed, which would seal a writer that is about to come back.

`model/armed.pml` holds in 1.9 million states, and fails without each of nine safeguards. The simulator's rule fails without the count, the keepers' second look, the note
and the check of the sealed state.
