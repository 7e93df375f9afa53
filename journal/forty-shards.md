# A switch's pause does not grow with the shards

## The problem

The new site's scribe checked every cell's stores itself: 254 calls a second with one shard, and 1,349 with sixteen, averaged over the whole command. It did so on the
core that was about to admit every write. The old scribe waited a round trip for its last intents to be safe, and then up to 0.1 s for their writers.

## The roofline

The last entry crosses the link, and the first new intent makes a round trip: 120 ms. Add a fence, the last look at the stores and one commit, about 10 ms each on
a quiet machine. So clients should see a gap of 0.15 s, at any number of shards.

## How we measured

[many_shards.py](the-drain/many_shards.py) switches under 2,000 writes a second in the simulator. Each shard has an auditor and three web processes at each site.
A call costs either end 0.2 ms of its one core, and the stores cost nothing. Each figure is two switches.

| The longest gap between acknowledgements, ms | 1 shard | 16 | 40 |
| --- | --- | --- | --- |
| Before | 170, 171 | 215, 226 | The writer's scribe was saturated, and we stopped the run |
| The auditors drain, and the fence waits for no round trip | 171, 181 | 217, 222 | |
| And relays gather intents | | | 291, 300 |
| And the waiting writes are admitted at once, through the relays | 196, 186 | 174, 178 | **193, 198** |

We expected the second row to be the gain, and it was none: the simulated stores are too quick for the drain to matter. It took the scribe's calls away, and it shortened the
slow switches on real stores. The gain was in a fault that only a timeline showed. The writes that waited at the new site were woken between the end of the drain and the start of the term,
found the site not ready, and were told to come back. They did so 20 ms later, each guard by itself, and 280 calls queued in front of the first intents.

With one shard the last row is worse than the first. There three web processes take the 336 writes that waited in one burst, and store all their bodies before any commits.
The old fault had spread that burst. We left it, since it delays only the first answer.

| Calls a second | 1 shard | 16 | 40 |
| --- | --- | --- | --- |
| The new scribe's to stores, during a switch: before; now | 254; 2 | 1,349; 30 | ; 71, all of them fences |
| The new scribe's `Reach` and `StandAside` to auditors | | 145 | 399 |
| The writer's scribe, steady, sent and taken: before; now | 2,155; 2,079 | 4,638; 2,111 | 5,053; 3,353 |
| A controller's, steady: before; now | 105; 103 | 328; 248 | 717; 520 |
| Of those, to stores: before; now | 18; 16 | 146; 66 | 298; 98 |

A controller now takes its site's watermarks from the journal's state, and reads the shards only if that is stale. What is left for each shard is the other site's pull of
findings, three calls a second, and asking each auditor how it stands. The writer's scribe is the busiest, at two thirds of a core in this model: 2,300 of its calls come from ten relays.

## Who drains

| Option | Why, or why not |
| --- | --- |
| The scribe reads the journal, and sends each auditor its cell's writes | It would decode once, but make 1,600 calls a second to 40 cells. |
| The followers hurry, and say when they are done | Nothing would be looked for twice. But they read only safe entries, which is a round trip later, and a cell's followers may be on five auditors. |
| **Each auditor runs the drain for its cell, and the scribe asks once a round** | Chosen. Any auditor can take any cell, and the scribe takes one for which none answers. |

A cell that is whole may wait long for another, so its last proof is checked again four times a second. An auditor that freezes at the fence costs 1.5 s,
and often the switch, since whoever takes over its watch has the cell's body stores checked again.

## The fence

An intent that is not safe yet has been told to nobody, so the old scribe refuses it in memory and sends its writer on. That is about 160 of the 185 open intents, and none has
touched a store. A delete is sent on only once its refusal is safe. The other 25 get 20 ms, and are then cut off by the database and sent on too. Shards with no open intent are fenced meanwhile.
An adopted transaction is still waited for, since it would have to be rolled back.

| Under the standard load | Before, on a starved machine | Now, on a quiet one |
| --- | --- | --- |
| From the request to the last entry | 195 to 287 ms | 27 to 63 ms |

Of the difference, 80 ms is the round trip, in which writes were still being answered. So `write_pause_seconds` fell by more than the clients' gap did.

Each round now begins with a call to the old scribe, which tries every shard's fence without moving it. So a shard that is down stops the switch before any write is paused, where
it used to pause all shards until its call timed out. A writer whose restored database still lacks rows stops it too.

Each scribe also calls every shard once in 10 s. Otherwise a first switch would log in to 40 databases at once, on the core that admits every write. A switch's roll call has each guard
connect to its scribes. We reasoned out both, and measured neither.

## On real stores

[The manual](earlier-figures.md#planned-switches) has the figures, and [timeline.py](the-drain/timeline.py) gave each switch's parts. With one shard, clients gain little over release 0.3.0.

| Standard load, alternating runs, medians in ms | `ed9a5ba` | `3c9ff1e` |
| --- | --- | --- |
| `write_pause_seconds` | 215 | 120 |
| The gap in pages | 204 | 178 |
| The gap in uploads | 211 | 246 |
| The command | 1,830 | 2,250 |

The release's first run timed out while its host was starved, and its lab may have gone on running beside the others.

- **Uploads got worse, and they set the worst pause.** Three of the four gaps over 0.3 s were in uploads while pages paused for at most 0.19 s. About 20 uploads now reach the new site's Garage at
  one moment, and it stores some 200 a second. We suppose that it interleaves them, so that none ends early. Letting a guard store them a few at a time is the thing to try.
- **The fourth was a row that took 214 ms** to come by PostgreSQL's stream. Rows took 137 and 307 ms in two of the rough load's three longest pauses too. The rounds before did not show it coming.
  The third was a hold that began too early, which has been changed and not measured again.
- **Under the heavy load** the worst gaps are in uploads, which show 0.32 s at the median with no switch. The floor of 0.15 s on top of that leaves no room under 0.5 s.
- **From 30 s behind,** files had caught up after 9 s, content after 12 and rows after 19. So even Garage alone misses 8 s. Writes of every kind were refused at once from the 16th second, as the rounds
  began, and again after the move. That is how an overloaded web process refuses, and the machine was at a load average of 100. The rounds look again at up to 8,000 writes beside the followers,
  so beginning them later may help. We had one run.
