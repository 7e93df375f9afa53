# A token that was replaced by the inventory's steps went on working (K327)

**Found by** two independent checks, of the operator's first days and of other systems' bug reports.

**How it showed.** After the token's file was deleted, and `init` and each `install` were run, the old token still moved the site, the new one was refused, and `check` passed.

**Cause.** Controllers, HTTP guards and gateways read their tokens and keys only at their start and at SIGHUP, and `install` sent none. No digest covers a secret, so `check` saw no change.

**Fix.** Those processes follow the configuration and the secrets' files, as they already did certificates. A change counts once two looks, a second apart, find the files alike. If the new files cannot be used, `check` fails and says why. A reload in `install` was the other way, but it would have left out every deployment that is kept by other tools. `init` also drops the secret of a token or a machine that has left the inventory, which its name would otherwise have got back.

**Cost.** One `stat` a second for each such file. An edit of `tokens` or `clients` now takes effect with no signal.

**Test.** `test_a_token_follows_its_file_and_check_fails_while_it_cannot` in `tests/readiness/test_rotation.py`, and the end of `test_it_installs_serves_and_switches` in `tests/packaging/test_from_inventory.py`.
