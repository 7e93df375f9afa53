# A sequence that was adopted late counted from 1 at the other site

**Found by** an independent check of the fix for guests, on two plain servers.

**How it showed.** East had drawn 903 from a sequence that no column owns, and west then gave 1. A switch would have been refused, but a failover would have issued numbers twice.

**Cause.** A restored standby or a guest took such sequences only along with a table that it lacked. One that was adopted after all its tables were whole was passed over.

**Fix.** Whenever such a site follows the other's adoptions, it takes the sequences too, whether or not it lacks a table. One that it does not have at all still needs the operator, and `check` names it.

**Test.** `test_a_site_that_takes_a_table_by_itself_takes_the_sequences_that_no_column_owns` calls that step on two plain servers. No lab test restores a standby to that moment.
