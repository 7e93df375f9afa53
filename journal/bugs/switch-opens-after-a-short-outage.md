# A switch opened on a body store that had been restored during a short outage

**Found by** an independent check of [the change to the drain](../sick-machines.md), which restored the new site's store just after the fence, to a snapshot at most a second old.

**How it showed.** In the simulator the store was down for 0.15 s. The switch was done, and several acknowledged files were absent for another 0.6 s, until the auditors copied them from the old site.

**Cause.** Only the drain's own copies met the outage, and it tried those again without a word. Neither its looks nor the store's watch fell within it.
Two more ways in were new, in a draft that let a switch go on after a silence. Only the share that had met the silence checked again, though others use the same store. And it began from the store's watermark, which a watch that had missed the outage had by then raised over the lost files.

**Fix.** After any failure of its work, a drain asks the store for its watermark at once. If the store does not answer, the scribe has every share that uses it begin again, from a watermark that was seen at least 2 s earlier.

**What stays open.** Outside a switch, a watch still misses an outage of under a second, and so [a restore to a snapshot that is less than a second old](store-goes-back-under-its-watermark.md).

**Test.** `test_every_share_that_uses_a_store_begins_again_when_one_finds_it_out_of_sight`, in tests/simulation/test_sick_cells.py.
