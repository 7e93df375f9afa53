# The Django drill's `adopt` failed now and then

**Found by** CI, in `tests/adoption/test_django_drills.py::test_planned`, which had passed shortly before. Its output did not show the cause.

**How it showed.** On a busy machine the drill's `adopt` under load ended as `needs_attention`, in two ways. Once it gave up on a table's lock after a minute of
200 ms tries. Otherwise it named files as written both through the guard and in the bucket.

**Cause.** Two bugs of the product, and two mistakes in the drill's set-up.

- A commit holds its locks for a round trip or more, so on a busy table a wait of 200 ms may never be enough.
- [K65](k65-false-clash.md): whether a file counted as a clash depended on when its revisions were retired.
- The lab had loaded files with the very names that the drill put in the old bucket, and an earlier `adopt` had already ended the first copy of the empty bucket. So no file was ever fetched
  from the old bucket, and each one that the load changed really had been written by both sides. `adopt` passed only when it overlooked all of them, which is [K49](k49-adopt-skips-an-object.md). Once that was fixed, it named 71.

We cannot say which of the two product bugs CI met.

**Fix.** The wait for a lock grows with each try, and K49 and K65 are fixed. The drill's files begin only in the old bucket, whose first copy runs under the load, and the drill checks that `adopt` listed them all. Its load, timing and judge are unchanged.

**Cost.** None in the drill.

**Test.** The drill itself.
