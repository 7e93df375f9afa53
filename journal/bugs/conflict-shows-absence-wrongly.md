# A conflict showed a delete as an empty file, and a creation as deleted

**Found by** independent checks of the core and of the operator's tools, on labs.

**How it showed.** `conflicts show` and the console showed a stranded delete as no bytes, so nothing said that `--keep stranded` deletes the key. They said of a stranded `INSERT` that its key "was deleted since", and the console offered only to discard it.

**Cause.** The API had no way to say that the stranded side is a delete, and both clients took a missing current side for a delete.

**Fix.** A side has `deleted`, and asking for a delete's bytes is refused. A key whose `current_version` is `0-0` is shown as not existing, and its stranded write can be kept.

**What stays.** `--keep stranded` is still refused on a key that `--give-up-on` has removed, and now names that cause. A key keeps only its newest tombstone, so the removal may hide a user's delete. `conflicts show` gives the contents.

**Tests.** `test_a_stranded_delete_is_not_shown_as_an_empty_file` in tests/api/test_client.py, and `test_a_creation_and_a_delete_are_shown_as_what_they_are` in tests/api/test_console.py.
