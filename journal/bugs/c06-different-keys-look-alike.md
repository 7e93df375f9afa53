# C6. Different keys and texts looked the same

**Found by** an independent check of the console in Chromium, on 0.4.0.

**How it showed.** "Twin", "Twin " and "Twin" with U+200B were three identical entries, and U+202E in a stranded text drew "pay 001" as "pay 100".

**Cause.** Only control characters and direction marks were spelled out, and only in keys.

**Fix.** Keys and changed lines spell out every character that cannot be seen or told from a space, and keys a space at either end. Unchanged lines spell out direction marks. The terminal spells out the commonest invisible characters in keys. Letters of different scripts that look alike still do.

**Cost.** None.

**Test.** `test_keys_and_texts_that_differ_look_different` in tests/api/test_console.py.
