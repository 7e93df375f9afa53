# When a guest is whole

**The problem.** A guest was ready if its watermarks had caught up and it had no open finding. Four independent finds showed that neither says what its stores hold:
[an uncovered body](bugs/guest-lacked-an-uncovered-body.md), [an overwritten finding](bugs/writers-repair-made-a-guest-ready.md), [one that never ended](bugs/guest-never-ready-after-a-failover.md) and [a mended row](bugs/audit-left-the-guest-without-a-row.md).

| Option | Verdict |
| --- | --- |
| Keep the findings, and give a guest's an identity of their own. | It covers two of the four. An uncovered body and a mended row make no finding. |
| Compare inside `place replace`. | It needs no stored state. But `status` would call a guest ready that is not, and the order would take hours at full size. |
| A field of the journal's state that each event raises. | It would not hold while an upgrade rolls, and the state already dates every event but two. |
| **A comparison in the background, dated by the guest's watermark as it began.** | Chosen. It counts only if that is above the last failover, loss, restore, give-up, mended row and body that could not be fetched. The last two are bookmarks. |

The comparison takes the rows first, then the names of the bodies, and then reads each body that has no stamp. So it also checks a bulk copy's bytes. Only the second and third designs were sketched, and only the last was built.

**What is left.** A guest compares its rows with the writer's alone. A row that the writer has lost behind the guard still takes an audit, while the standby is there.

**While an upgrade rolls,** a guest still records findings too, since a controller of 0.7.0 goes by those.
