# A walk that left a starved auditor made another cell's comparison late

**Found by** the [run at the full size](../full-size/fifth-climb.md).

**How it showed.** The stores were compared after 353 s. The last cell had no starved machine, and compared 10,000 names a second for its first three minutes.

**Cause.** Its neighbour's walk had been moved to its auditor, whose four cores also run its primary and a Garage node. That left 3% idle. `Walker` counts an auditor's walks, and knows nothing of its machine's room.

**Fix.** None yet. The guest walk should take only the processor time that is spare.

**Cost.** None.

**Test.** None yet. No lab gives a machine a limit of its own.
