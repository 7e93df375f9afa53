# The console hid what it did not know, and offered what would be refused

All of these were seen in a browser, on labs with faults (K238 to K242).

| How it showed | The cause | The fix |
| --- | --- | --- |
| At a site that was cut off, History lacked a failover, and Overview named the old writer. | The script ignored `complete`, and who answers. | Both say what may be missing. |
| With a frozen shard, Conflicts stopped refreshing after a choice. | Two loads overlapped. The first to end cleared a shared flag, so the timer began a third, and each then superseded the last. | `refresher` itself knows whether its latest load has ended. The three screens' flags are gone. |
| Report said "incomplete" and "complete", and Export "Failed to fetch". | The failover's own words were quoted, and the export broke off after its heading. | The gap replaces those words, and the export is refused at once with its cause. |
| A lost site could not be given up with no finding open. | The button depended on the findings. | It depends on the site alone. |
| A give-up said "up to 0 keys", and removed three uploads. Report showed "0 lost" beneath "4 lost for good". | Both counted only missing rows as lost. | The dialog leads with every key that is at stake. Report shows only what was found, and names each page's dead links. |
| "Keep stranded" was offered for a key that had been deleted and made again. | The script copied one of the writer's several rules. | It asks the writer, by a dry run. |
| A full last page led to an empty one. | The API gave a cursor after any full page. | It reads one line more. A search may still end on a page that says "No more lines match". |
| A download removed a refusal, Back lost the search, and a banner blamed the applying of deletes for a frozen shard. | | A download has its own message, the browser's history keeps the filter, and the banner names the gravest problem. |

**Tests.** `tests/api/test_console_in_trouble.py`, and the give-up in `tests/api/test_console_on_lab.py`.
