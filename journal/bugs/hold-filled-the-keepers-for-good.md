# Keepers that filled during a hold could never be freed

**Found by** an independent check of the fix for [erasing](../one-horizon.md), which had caused it. No release had it.

**How it showed.** The new writer went on until two keepers were full. The old site came back whole, but neither its rejoin nor a give-up could end, and every write stayed refused.

**Cause.** Nothing was erased until the repair had ended, the repair needed intents, and a full journal took none.

**Fix.** While erasing is held, a repair's intents may use the keepers' reserve.

**Cost.** The reserve is 512 MiB, or a twentieth of the disk. A repair whose records outgrow it stops the keepers until their disks are enlarged.

**Test.** `test_a_repair_ends_the_hold_though_that_has_filled_the_keepers`, in tests/simulation/test_erasing.py.
