# Two overlapping replacements left one's rows beside the other's bytes

**Found by.** An independent check of the fixes to Django's storage, on a lab.

**How it showed.** Two requests replaced one file with no lock on its row. Both committed, and one got 504.

**Cause.** Each learned of the other only when it wrote the key, after its commit.

**Fix.** Before its commit a replacement takes an advisory lock on the name, and checks that no other has committed since it looked. Otherwise it is refused whole, with 409. Letting the later one overwrite would have destroyed a file that it had never seen.

**Cost.** One of two overlapping replacements must be sent again.

**Test.** `tests/adoption/test_django_answers.py`, `of_two_overlapping_replacements_one_is_refused_whole` and `two_replacements_never_commit_side_by_side`.
