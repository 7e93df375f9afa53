# Two puts that race can turn a file's date back

**Found by** a reading of the way in which puts are dated. It is still open.

**How it showed.** A put from a clock that is an hour fast, and a put from a true clock, both look at the key before either commits. The fast one commits first. The gateway then serves the newer bytes with a date that is an hour older.

**Cause.** The look at the key's date and the commit are two steps.

**Ways to fix it.** None was built.

| Option | Why not, or why |
| --- | --- |
| The gateway makes each put conditional on the version that it saw. | A condition on a lost key is unavailable, so no upload could replace a lost file. |
| Look again after the commit, and put again with a later date. | A client can read between the two, and the gateway can die there. |
| The commit refuses a dated put if the key has changed since its look, and the put tries again. | This would close it. But each try stores the body again under a new version, so large puts to a busy name could fail where they now succeed. |

**Test.** `test_a_put_is_dated_no_earlier_than_one_from_a_fast_clock_that_commits_beside_it`, an expected failure in tests/adoption/test_gateway_files.py. It holds both puts just after their looks.
