# A switch opened without some bodies, after a restore and the loss of an auditor

**Found by** writing [the drain's model](../late-writes-in-a-drain.md#the-model), as a lead, and then shown in the simulator.

**How it showed.** Behind the fence, the new site's blob store was down for 0.2 s and came back a little older. The drain noticed and began again. The store's watch had missed the outage, and raised the watermark. One auditor then died, and the switch opened without files of its share, in one run of five.

**Cause.** A drain that begins again believes only a watermark from before the outage. Only the share's own auditor knew that, and the one that took the share over began from the newest.

**Fix.** Each answer gives the scribe that older watermark, and each call passes it on.

**What stays open.** A restore that no call meets, to a snapshot that is newer than the store's copy of its watermark, [leaves no sign](store-goes-back-under-its-watermark.md). With outages of 0.05 and 0.15 s at the fence, 3 simulated switches of 24 opened without a body, with this fix or without it. In the one that we traced, no call had met the outage. The old site still has those bodies. With the same outages as the drain began, none of 8 did.

**Cost.** An auditor that takes a share over looks again at about 2 s more of its bodies.

**Test.** `test_an_auditor_that_takes_a_share_over_believes_no_newer_watermark`, in tests/simulation/test_sick_cells.py.
