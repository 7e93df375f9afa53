# A restarted sequence still repeated numbers, in three ways

**Found by** an independent check of the fixes to adopted tables.

**How it showed.** It did so for its own transaction's earlier draws, if the restart also gave an increment or a cache, and after `OWNED BY NONE`.

**Cause.** Nothing had noted those draws. The mending took no lock, and so left such a sequence alone. A disowned one was on no list until the next `adopt`.

**Fix.** The session's `currval` is noted first. The command already holds the lock, so the increment and the cache are put right at once. A sequence that an adopted default uses stays kept.

**Cost.** A new column's sequence counts by 2 from the end of its command, and not from the commit.

**Test.** `test_a_restart_repeats_none_of_its_own_transaction_s_numbers`, in tests/stores/test_numbers_and_versions.py.
