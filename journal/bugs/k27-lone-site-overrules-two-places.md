# A site that had written alone took the writes back from two places

**Found by** an independent check of switches, failovers and repairs, and a second check of the first fix.

**How it showed.** West went on alone and died. East and the witness were told to go on, and acknowledged deletes. West restarted, became the writer with no command, and served the deleted pages.

**Cause.** Epochs that are opened on the operator's word were ordered by the site's name. The first fix gave a site that had been stopped five strides. But each repeat of the lone site's order drew another stride or two, so three orders, or a restart, won again. And a stranded put was compared with a delete only by version.

**Fix.** An order to a site that already writes alone opens no epoch. After a restart it stays within its own numbers. Two places draw seven strides, above any lone site. A stranded put whose own epoch had voided the key's newest delete is a conflict, though its version is higher. A rejoin brings a void range's deletes to the writer and evicts their keys. [The options](../abandoned-histories.md).

**Cost.** A lone site that was told later loses to two places that were told earlier, when they return. Its writes are listed and replayed. Epochs allow about 140 such orders to two places, where they allowed about 200.

**Test.** `test_a_site_that_wrote_alone_never_overrules_two_places` and `test_a_put_from_a_history_that_missed_the_delete_is_a_conflict_though_its_version_is_higher` in tests/simulation/test_rival_histories.py, each for both sites.
