# Auditors left part of their duties to each other

**Found by.** An independent check of the operator's tools.

**How it showed.** Half-way through an upgrade, or with one machine's file listing the auditors in another order, part
of the copying was run by nobody, and `check` passed.

**Cause.** Each auditor dealt the duties out by its own list and order, and took over only from one that was silent. Two
controllers with different orders could likewise each leave the lead to the other.

**Fix.** Nodes are sorted by name. An auditor's answer to a ping names the duties that it sees to, and the next one
takes any that are missing.

**Cost.** Some duties run twice during an upgrade.

**Test.** tests/simulation/test_duties.py, and `test_the_order_in_which_a_file_lists_its_nodes_means_nothing`.
