# A lone site's write was not listed if its database was restored before the rejoin

**Found by** the simulator, in seed 310611 with `--lose-data` at `244267b`.

**How it showed.** West went on alone, acknowledged writes and stopped. East was told to go on without it. West's database was then restored to before those writes, and west rejoined.
Seven keys were left at older versions, with no line for the lost writes, though the failover's report had said that `rejoin` would add them. With a witness, a delete that west and the witness had acknowledged was undone in the same way.

**Cause.** `rejoin` found the writes of a voided history only in the sites' rows. West's keeper still named them, but dropped that history as soon as it met the higher epoch.

**Fix.** A keeper moves the entries that leave its chain to a table of their own, and keeps the receipts of their puts. It forgets them once the journal has no voided range left.
`rejoin` reads them from every keeper that answers (operations/voided.py). Each committed delete is applied. Each put that neither site has set aside, and that no write which is still known has replaced, becomes a loss, and stays open until `--give-up-on`.

**What was tried.** Recording only each key's last put left the requests of the others unknown, so their resends would have counted as new writes.
A put with a receipt and no outcome was first recorded as an uncertain loss. The repair closed it as never acknowledged, because the journal had forgotten the voided range by then, so only east's keepers were asked. It is now a presumed write, which only an operator closes.
The request is a field of `Read` and no new call, so a keeper of 0.4.0 answers it, with nothing, and holds up no rejoin.

A check of the fix found that an older put whose outcome came late could hide a newer one. Versions are now compared (`test_an_older_put_that_a_lone_site_still_has_hides_no_newer_one`).
If one voided range holds two histories of a site, a put that is still known of the later one can hide a missing put of the earlier. That was read from the code, and not shown.

**Cost.** After an incomplete report, `rejoin` needs most keepers of each site. A keeper that is emptied or mended before the rejoin has lost these entries with the rest.

**Tests.** `test_a_lone_site_s_write_is_listed_though_its_database_was_restored_before_the_rejoin` and `test_an_unseen_delete_stands_though_its_database_was_restored_before_the_rejoin`, in tests/simulation/test_going_alone.py.
