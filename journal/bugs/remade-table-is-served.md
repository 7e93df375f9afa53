# A dump from before the install was served

**Found by** an independent check of backups and restores (K197).

**How it showed.** 20 of 20 reads gave a deleted row.

**Cause.** Only the harness's own tables were watched for a restore.

**Fix.** A site serves no table while an adopted one is gone and another has its name.

**Cost.** A migration that makes an adopted table anew needs `adopt --remove` first.

**Test.** `test_a_dump_that_lacks_the_harness_s_schemas_is_not_served`.
