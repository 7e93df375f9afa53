# A lost replacement was reported under a random name, and its old bytes came back

**Found by.** An independent check of the clients and Django, on a lab.

**How it showed.** A replacement's process died, and a failover lost its staged file. No line named the real file, and after `--give-up-on` the new row had the old bytes.

**Cause.** A staged file that was not found was taken for a finished replacement.

**Fix.** The staged name ends with the file's. While the key has only the replaced bytes, the file is not found and its name stays taken, like any that was given up.

**Cost.** None.

**Test.** `tests/adoption/test_django_answers.py`, `a_replacement_that_was_given_up_leaves_no_old_bytes`.
