# An auditor that was catching up undid a later `adopt`

**Found by** CI, once: `adopt --observe` stopped with `relation "siteswitch_tables.adopted" does not exist`.

**How it showed.** The standby's database had been wiped, the tables let go, and `adopt --observe` run at once. Held at the right step, the same race is silent: the command is `done`, and the standby has no record of the table.

**Cause.** An auditor gives a restored database the other site's adoptions. It looked at the writer, waited for rows, and then acted on what it had seen, here by dropping the schema. `adopt` waits for the same rows, so the two wake together. The same steps could adopt a table again that `--remove` had just let go.

**Fix.** They take turns, by a session's advisory lock in each database. Commands share it and wait for it. An auditor takes it alone or tries later, and looks at the writer only once it has it.
A second look before each step would only have narrowed the race.

**Cost.** One more connection to each database while `adopt` runs. An auditor that is frozen in mid-turn stops `adopt` after a minute or two, with a request to run it again.

**Test.** `test_an_auditor_that_is_catching_up_undoes_nothing_that_adopt_did_meanwhile` in tests/adoption/test_unfilled.py.
