# `check` passed settings that nobody had loaded

**Found by** an independent check of the commands (K203).

**How it showed.** `carry_bytes` was changed in every file, nothing was restarted, and `check` passed. A failover then lost a put that the operator took for carried.

**Cause.** The digests covered a list of keys, and later keys were never added to it.

**Fix.** They cover every key but those that are exempt by name. `clients` stays exempt: it holds secrets, and SIGHUP loads it.

**Cost.** Files that differ in `private_network` now fail `check`.

**Test.** `test_a_changed_setting_changes_its_digest_alone`.
