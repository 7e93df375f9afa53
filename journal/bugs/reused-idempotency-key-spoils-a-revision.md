# An idempotency key that was used again for other bytes spoiled an older revision

**Found by** two independent checks, as a lead from reading the code. The simulator showed it.

**How it showed.** A file's head had lost its body. A client sent other bytes under the idempotency key of the revision beneath it. They replaced that revision's body, so `--give-up-on` removed the file where it could have rolled it back.

**Cause.** A resend puts its first try's body back. It checked only that the first try's row was there, and took a body that differed from its own bytes for a damaged one.

**Fix.** The bytes are stored only if that row names their digest.

**Test.** `test_an_idempotency_key_that_is_used_again_spoils_no_older_revision` in tests/simulation/test_resent_bodies.py.
