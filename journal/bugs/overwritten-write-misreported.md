# What a resend had overwritten was left out, or was a conflict for nothing

**Found by** an independent check of the core, by reading and on a lab.

**How it showed.** After an incomplete report, a resend overwrites an edit or undoes a delete, and `rejoin` should list that as a conflict.

- If the same report had already put back that version's body, the conflict was never recorded, though the edit was set aside.
- An undone delete was a conflict even after later edits, which `--keep stranded` then deleted.

**Cause.** The conflict was recorded directly, and a `restored` finding of the same version outranked it. And nothing asked whether the resend was still the key's head.

**Fix.** Both go through `record_losses`. An undone delete is a conflict only while the key has the resend's contents. Otherwise its `resurrected` line ends as `removed`, with a note.

**Cost.** None.

**Tests.** `test_a_repaired_body_does_not_hide_what_a_resend_overwrote` and `test_an_undone_delete_is_no_conflict_once_the_key_has_been_edited` in tests/simulation/test_voided_requests.py.
