# A process could go back to a deposed primary

**Found by** a design review.

**How it showed.** A process that had found the new primary by connecting followed the old one when that woke.

**Cause.** Only the lookout's own finds had their timelines noted.

**Fix.** A node's timeline is noted however it is found, and the lookout follows no earlier one. A connection accepts one only if the later node has failed or kept silent for half a second, which a restore needs.

**Cost.** One query whenever a process changes its primary.

**Test.** See `test_a_new_process_does_not_go_back_to_a_deposed_primary`, in tests/stores/test_postgres.py.
