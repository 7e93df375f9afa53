# A third failover listed a write that the first had found moot

**Found by** a fuzzer of resends in the simulator, in one seed of 173, at `101299d3`.

**How it showed.** A report listed a put as `lost`, though a later put of its own site had arrived, and the key had since been deleted. The next repair closed the line. Nothing was lost.

**Cause.** The first failover recorded the loss, and then that it was moot. The second went to a site whose rows had been restored. Its promotion missed the same row, and recorded the loss again.
The third failover's window began between the last two records, so it saw a loss and no word that it was moot. The delete had removed the replacing revision by then.

**Fix.** A shard keeps for good how each loss ended. The report now asks it about each loss that lies beneath its key's head.

The promotion could instead leave out the losses that the journal already has. But it takes eight batches at once, and records a long run of losses before it has read that far.

**Cost.** One query for each page of a report that has such a loss.

**Test.** `test_a_third_failover_does_not_list_what_the_first_found_moot`, in tests/simulation/test_moot_losses.py.
