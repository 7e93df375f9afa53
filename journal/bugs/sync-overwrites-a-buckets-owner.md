# A bucket was refused after a sync had overwritten its record of its owner

**Found by** a reading of [the fix for wrong backups](k30-wrong-shards-backup.md).

**How it showed.** The other site's bucket was synced into this one while none of its auditors ran. Every process that started afterwards refused it, until the record was removed by hand.

**Cause.** Only a running process remembered that this bucket had been the site's own.

**Fix.** The site's first database remembers the bucket's name and endpoints. An auditor that finds the other site's record there puts back its own. A bucket at any other address is still refused.

**Cost.** One small read every 2 s. An endpoint's name that is pointed at the other site's bucket now passes after a restart too, as it did for a running auditor.

**Test.** `test_a_bucket_serves_again_though_a_sync_replaced_its_record_while_no_auditor_ran` in tests/readiness/test_owners.py.
