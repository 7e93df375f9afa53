# A rebuilt site and a new witness never voted

**Found by** an independent check of restores and upgrades (K200).

**How it showed.** Both had empty disks, and the writer had gone on alone. Every rejoin failed, and deletes stayed refused.

**Cause.** An empty keeper wanted both other places to vouch for it, so each of the two waited for the other.

**Fix.** A lone site vouches by itself, once every keeper answers. Its word is not enough while one is silent, since that one may know of a later epoch in which the empty keeper voted.

**Cost.** None.

**Test.** `test_a_lone_site_vouches_for_empty_keepers_once_none_is_silent`.
