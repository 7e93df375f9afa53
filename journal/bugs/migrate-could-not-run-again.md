# `migrate` could not be run again after it had failed at the writer

**Found by** an independent check of the gateway and adopted tables.

**How it showed.** The second of two migrations failed at the writer. Each further run then failed at the standby.

**Cause.** The first one's version row had replaced the standby's draft, so the tool repeated a migration there.

**Fix.** The standby's database records that this command has succeeded there, until the writer's run or `adopt` has. The same command then begins at the writer.

**Cost.** A migration that is added between the two tries runs only at the writer, and `adopt` then names the difference.

**Test.** `test_one_command_migrates_both_sites_and_leaves_the_writer_alone_if_the_standby_fails`, in tests/adoption/test_gateway.py.
