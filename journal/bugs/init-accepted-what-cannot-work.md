# `init` accepted inventories that cannot work (K334)

**Found by** an independent check that tried inventories as users type them.

**How it showed.** It exited 0 for a gateway apart from its application, a `local` address that the certificate did not name, one port for two programs, and packages that it did not copy.

**Cause.** Each key was checked for its form, and not against the others.

**Fix.** A certificate names `local`, and a wheel is copied with its extras. The rest are refused by their keys, as are a mistyped address, a `host` of `0.0.0.0` or `localhost`, and `packages` without siteswitch. Refusing the bare name `siteswitch` was tried and taken back, since a private index may serve it.

**Cost.** An inventory with one of those mistakes must be mended before `init` runs again.

**Test.** `test_a_mistake_is_named_and_nothing_is_written` and the tests after it in `tests/cli/test_inventory.py`.
