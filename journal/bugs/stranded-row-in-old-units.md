# `--keep stranded` wrote a row in the units from before a migration

**Found by** an independent check of the operator's tools, as a lead from reading the code.

**How it showed.** A stranded row stayed a conflict while its table was rewritten with `ALTER ... USING`. `conflicts resolve --keep stranded` then wrote its values as they were, beside the converted rows.

**Cause.** A conflict's row is outside the table, so no migration reaches it, and only its columns' names were checked.

**Fix.** [A change's note](../changes-that-run-twice.md) says whether the table was rewritten. If it was, after the stranded write, the command refuses. The operator writes the values anew, and closes the conflict with `--keep current`.

**Cost.** A rewrite that converts nothing, such as widening an integer, is refused too. A conversion by `UPDATE` is an ordinary write, and is not noticed.

**Test.** `test_a_stranded_row_is_not_kept_once_its_table_s_values_may_have_been_converted` in tests/adoption/test_losses.py.
