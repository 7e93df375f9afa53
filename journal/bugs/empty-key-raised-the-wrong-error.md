# An empty primary key raised `UnboundLocalError`

**Found by** the test that compares what `adopt --observe` lists with what is then refused.

**How it showed.** A commit of a row whose primary key is the empty string raised that error in place of `InvalidRequest`.

**Cause.** The message used a name that was bound in the second half of a chained comparison, which an empty key never reached.

**Fix.** The name is bound first.

**Test.** `test_observing_names_each_guarded_write_that_adoption_would_refuse`, in tests/adoption/test_command.py.
