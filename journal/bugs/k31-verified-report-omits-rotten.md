# K31: a file that had rotted at the new site was in no report

**Found by.** An independent check of faults that the project's records had only reasoned.

**How it showed.** One byte was flipped in west's Garage, and east was lost. The report was complete and verified, with
no lines, while the file answered 503.

**Cause.** A body whose download kept breaking off was only counted, unless the other site had said that it had no copy.
A fenced site says nothing.

**Fix.** Any body that still cannot be read once a copy has been tried gets an open `dangling` line. It is not given up,
since its bytes may be whole. Repairs now meet such bodies, so they halve a batch that fails, as the scrubber does.

**Cost.** A store that fails one body's reads for a while earns it a line, which the next repair closes.

**Test.** tests/simulation/test_unreadable_bodies.py, `fail_over_to_a_rotten_file`.
