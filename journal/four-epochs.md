# Searching the model with four epochs and a site that goes on alone

## Problem

The tests search `epochs.pml` with the first epoch and two more attempts. With a third attempt (`TERMS=4`) and `ALONE`, the model had once shown a false "complete", and that search had not been run since. We allowed it 16 GB.

The model first got the code's rule that a stopped site, and then two places, leap further than a site that has run throughout.

## What was tried

| Search | States | Time | Result |
| --- | --- | --- | --- |
| Bit-state, 4 GB, before that change | 328 million | 15 min | Stopped, with no error |
| Hash compaction, with no two elections at once | 281 million | 18 min | Stopped near its 11 GB, with no error |
| `ALONE_AT=1`: the first attempt is an order to go on alone | 137 million | 11 min | Finished, with no error |
| `ALONE_AT=2` | 71 million | 4 min | Finished, with no error |
| `ALONE_AT=3` | 95 million | 7 min | Finished, with no error |

We had guessed that overlapping elections were what made the search large, and ruling them out did not make it fit. A depth-first search that is stopped also says little, since it tries going on alone last.

The three parts together cover every run in which a site goes on alone at least once. They do not cover four epochs in which blind elections come without such an order, nor `ALONE` together with `SNAPSHOT`. Hash compaction can miss a state, though seldom.

```sh
spin -DTERMS=4 -DALONE -DALONE_AT=1 -a epochs.pml
gcc -O2 -DSAFETY -DNOREDUCE -DHC4 -DMEMLIM=15000 -o pan pan.c && ./pan -n -w28
```
