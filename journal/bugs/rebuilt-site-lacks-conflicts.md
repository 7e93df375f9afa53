# A rebuilt site was ready before it had the conflicts

**Found by** an independent check of restores, on a lab (K147).

**How it showed.** `rejoin`, `audit` and `status` called a rebuilt site whole. The other was then lost, and with it four conflicts' writes.

**Cause.** The full copy left them to a background task, for which nothing waited.

**Fix.** A store's full copy takes its part of the conflicts before its watermark rises.

**Cost.** A full copy takes that much longer.

**Test.** `test_a_full_copy_does_not_end_before_it_has_the_conflicts`, in tests/simulation/test_lost_keys.py.
