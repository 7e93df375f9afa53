# A refused HEAD passed for unchanged headers

**Found by.** Reading. Both parts were then reproduced against a server that refuses on cue.

**How it could show.** The old bucket answers one HEAD with 400 or 403, as when a token has just expired. `adopt --remove` then takes the object's headers for unchanged, and writes over those that old code gave it. A HEAD that was throttled with 503 failed at once, where any other request is given time.

**Cause.** The answer to a HEAD has no body, and so no error's code. Any refusal was taken for absence.

**Fix.** After a refused HEAD a GET asks again, and only its `NoSuchKey` shows absence. A 503 to a HEAD counts as `SlowDown`.

**Test.** tests/stores/test_s3.py.
