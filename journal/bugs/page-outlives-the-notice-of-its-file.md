# A page was served while its file was lost

**Found by** an independent check under faults (K222).

**How it showed.** A failover lost a file while the new site's cache node was down. The pages that list it rightly answered 503. The node came back, a page was edited, and it then answered 200.

**Cause.** A process checks a held page's files again only when a notice tells it to, and the notices went when the node was emptied. An edit that lists the same files took that silence for good news. So did a cell's process that renews its copies, if all of a key's nodes had been emptied.

**Fix.** Emptying a node leaves one notice, which says so. A process takes a node's silence as proof only for checks that it made after hearing that. This replaces the rule that a lone node's silence proves nothing, which had stood in for it. The nodes of earlier releases are emptied at the upgrade.

We first had every edit check its files again. That was simpler, but it cost a query and a read of the file where the cache lacked it, which a test forbids, and it left the cells' case open.

**Cost.** A process that finds an edited page with files asks its cache node once more, in a call that all such reads share.

**Test.** `test_an_edit_does_not_bring_back_a_page_whose_files_notice_went_with_the_cache`, and the case `no_heed_of_a_reset`, in tests/simulation/test_held.py.
