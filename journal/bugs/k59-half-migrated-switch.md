# K59: a switch passed though only the writer had a new unique index or formula

**Found by** an independent check of scenarios drawn from public bug reports.

**How it showed.** An acknowledged total of 270 read 70, and a coupon was taken twice.

**Cause.** A table's shape left out unique indexes, checks, defaults and triggers, and dropped all brackets from a generated column's expression.

**Fix.** The shape has all of them, with rules, collations and domains' checks. PostgreSQL's own pretty form keeps just the brackets that matter.

**Cost.** Sites whose defaults, checks or triggers differ must be made alike before the next `adopt` or switch.

**Test.** `test_a_rule_that_only_the_writer_has_is_a_difference` in tests/adoption/test_migrations.py. `test_a_check_that_a_dump_has_reworded_is_no_difference` guards the other side.
