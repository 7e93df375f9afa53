# A held page was served without its file, until the report came to it

**Found by** the work on [one rule for links](../one-rule-for-links.md).

**How it showed.** A file's new row had reached the standby, and its body had not. After a failover the file answered 503, and a web process went on serving a page that listed it, until the report had examined that file.

**Cause.** A standby lets an older body stand in for one that is on its way. Only the report told the web processes that it would not come, and writes open before the report.

**Fix.** A cell's promotion ends by posting a notice of every key that its database has above the watermark of that key's body store. It looks at no body. Only the pages that list one of those keys are checked again, so the others are still served from memory. Past 200,000 such rows in one cell, it posts one notice of the whole cell.

| Option | Verdict |
| --- | --- |
| Turn the holders' era at a failover. | Every page would be checked again. Not built. |
| Take the keys from the journal. | A promotion reads it only from the rows' watermark. Going back to the bodies' would make the opening wait for the keepers. Not built. |
| **Take them from the database, by version.** | Chosen. |

**Cost.** One query and one notice for each cell, beside the promotion's last writes. A page whose carried file has yet to be fetched from the keepers is unavailable for as long as that file is.

**Test.** `test_no_held_page_is_served_without_its_file_before_the_report_has_come_to_it`, in tests/simulation/test_link_rule.py.
