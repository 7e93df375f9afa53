# A switch opens writes before the carried bodies are in their stores

## The problem

At the full size a switch with carried puts paused writes for 2.3 s, of which 1.3 s was the last drain. All forty cells are fenced together, and none opened until the last had its rows, its bodies, and
a fresh look at both of its body stores. A fifth of the machines were starved, so some Garage or Cassandra node was always slow. Yet the journal already held those bodies, in two places.

## The rule

A body whose parcel is safe may be *owed* when writes open. `protocol/owed.py` has the rule, and it applies from level 2, where puts are carried.

| Safeguard | Without it | Shown by |
| --- | --- | --- |
| Only a body in a safe parcel is owed, and never a row | The loss of the old site loses it. | The model, and the simulator |
| No file of an adopted bucket is owed | It has no version in its name, so a late copy could replace a newer file. | A test of the rule |
| No watermark passes an owed body, and parcels are erased by the watermarks | Its last copy is erased. | Both |
| `done` waits for a second drain, of the bodies alone. The switch's record says so, for a successor. | `done` is said of a site that lacks a body. | Both |
| The writer's readers wait up to 3 s, and then have it fetched | A read just after the opening fails. | The simulator |
| A reader's miss of it is no damage | It is listed as vanished, and sets off a comparison of the whole store. | Both |
| The first round owes nothing, and no later one leaves a body owed for over 5 s | Writes open on a store that has stalled. | The simulator |
| The way back asks nothing of the new site's watermarks for bodies | A dead store keeps the writes. | Both |

These are model/owed.pml and tests/simulation/test_owed_bodies.py. The switch goes back if a cell gains nothing in the second drain for 10 to 30 s, or [fails the trial writes](bugs/refused-writes-hidden-in-the-last-copy.md) that go on beside it.
A store that is only slow has the whole drain timeout. A later move [does not stand in for the proof](bugs/overtaken-switch-done-without-its-bodies.md).

## Options

| Option | Result |
| --- | --- |
| Owe the bodies, but still look at each body store after the fence | The look is one call to the same sick store, so it would have kept much of the wait. It now goes on beside the proof, and gets 50 ms. Bad news counts whenever it comes. |
| Take the published watermarks as the proof for `done` | Not built. They need the auditors, and a site may take over without any. |
| Let the scribe's drain go on after the opening | Not built. Its proof would die with that scribe, so the controller would need one of its own as well. |
| A second drain, which the controller runs beside its trial writes | Taken. It reads again the few seconds of bodies above the watermarks. |
| Open late cells singly | Not built. It endangers the clean abort. So a switch still waits for its sickest database. |

## Figures

[sick_site.py](the-drain/sick_site.py) makes six simulated switches among eight cells, a fifth of whose machines are starved. The later column also has the [shorter wait for a good round](when-to-fence.md#when-no-short-round-comes), in its first form.

| Seconds | At `8c03aebe` | With owed bodies |
| --- | --- | --- |
| The longest gap between any two acknowledgements: mean; worst | 0.92; 1.55 | 0.48; 0.94 |
| The last drain: mean; worst | 0.75; 1.19 | 0.35; 0.82 |
| The command: mean; worst | 22.0; 31.8 | 10.8; 11.4 |

What is left of the last drain is a starved database, and then the eviction from a starved cache node.

With forty cells and 240 guards, though only 200 writes a second, two fronts and one site's primary lost power at the fence. Each of the two switches aborted cleanly, and the next was done with both fronts still off,
in 24 and 25 s with gaps of 0.8 and 1.1 s. No check refused one for want of a guard's word. The simulator has no replicas, and no nodes within a body store, so it says nothing of their loss.
One of the aborts [took 45 s](bugs/dead-database-held-the-whole-pause.md).

`drill starved-files` made ten switches beside a Garage with 35% of a core, at a load average of 70 to 135. They paused writes for 0.17 to 0.38 s. The Garage was then killed as its site opened, and the switch went back in 13.6 s.

## What it costs

- The command ends later than writes open, by as long as the slowest store needs, and the `after` hooks wait with it.
- For those seconds, a read of such a key at the new writer waits, and fails after 4.5 s.
- A store that hangs in the last 5 s before the fence is met after the opening. The switch then goes back, where it used to abort at the fence.
- If the old site and the witness are both lost before `done`, an owed body is lost with them unless the new site's keepers hold its parcel.

## What we got wrong

- We thought that readers needed nothing new, since a miss already has the body fetched. That fetch listed the body as damage, and a reader gave up though another copy had arrived meanwhile.
- The first drill gave its Garage 12% of a core, which is less than its 20 uploads a second need. In one run all ten switches were done, with pauses of 0.16 to 0.29 s, but took up to 25 s. In the
  next, at a load average of over 300, the third was rightly refused: the store took no write in 12 s. The drill now has the 35% of the other starved store.
- A test of slow looks found that [a slow store failed every trial write](bugs/trial-write-outrun-by-the-watermark.md).
