# One typed state for each lost write

## The problem

Whether a lost write's key may be served was decided amid six queries, by four closures that each knew a part of the rule. And `Ending.note` said that no decision read it, while four places and one SQL function compared its English.
Rewording a sentence would have changed which resends are answered.

## What was done

- [loss_states.py](../src/siteswitch/protocol/loss_states.py) gives each lost write one of twelve states, from its loss, its findings, its end and its key's head. It has no I/O. `site/lost_keys.py` only gathers, with the same queries as before.
- The three reasons on which later decisions depend are a code in the finding and in the shard's `endings`. The sentences of earlier releases are read in one place, and a migration marks those that SQL needs.

## The old rule beside the new

[A patch](variants/loss-rules-side-by-side.patch) asserts at each call that both give the same answer, and that each ending's code is what its sentence used to say.

| Run | Result |
| --- | --- |
| 93 seeds: plain, carried, with data loss and with bursts | They agreed on every one of 3,518 writes. |
| 291,600 combinations of a loss, a head, up to two findings, an end and void ranges | They agreed on all. |

The seeds never read a key beneath a conflict, and seldom one whose loss had ended. So they alone would have shown little, and we added the combinations.

## What was not done

| Proposed | Why not |
| --- | --- |
| Store the state beside the head, and return it with each read | A finding ends in the casebook, which has its own schema and merges with the other site's. Every merge, restore and full copy would have to keep the copy beside the head true. Reads of a lost key still take up to six queries, and all others one. |
| Delete about 700 lines | The rules by which a repair chooses an end are as they were. This change adds about 60 lines. |
| Drop the support for data from before 0.6.1 | It must still open whole. |

Neither of the last two wrong answers would have been prevented by this. [One](bugs/applied-write-listed-as-lost.md) lay in what counts as committed, and [the other](bugs/copied-site-listed-replaced-writes.md) in who may release a stranded write.
