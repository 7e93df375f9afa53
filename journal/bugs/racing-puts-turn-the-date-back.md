# Two puts that raced could turn a file's date back

**Found by** a reading of the way in which puts were dated.

**How it showed.** A put from a clock that was an hour fast, and a put from a true clock, both looked at the key before either committed. The fast one committed first. The gateway then served the newer bytes with a date that was an hour older.

**Cause.** Each gateway dated its puts by its own clock, and the look at the key's date and the commit are two steps.

**Fix.** The scribe that gives a put its version [gives it its date](../one-authority.md#the-scribe-dates-a-file).

**Test.** `test_a_put_is_dated_no_earlier_than_one_from_a_fast_clock_that_commits_beside_it`, in tests/adoption/test_gateway_files.py. It holds both puts just after their looks.
