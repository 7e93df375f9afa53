# A page was served while its file's newest write was lost

**Found by** a review of the fix for K143.

**How it showed.** The page answered 200 and its file 503. Or the page was served with another upload, while the version that it lists awaited a repair or a choice.

**Cause.** A link was met by any whole version at or above its own, and held pages heard of no loss.

**Fix.** Links ask [the rule for lost keys](../lost-keys.md), in reads, reports and repairs. Recording a loss posts a notice to the readers. At first a page's own lost edits also waited for such a file, and seed 251 showed them staying open behind a put in doubt. An independent check then found the page served once its version had ended as replaced by a later lost one, so a link waits for those too.

**Cost.** Such pages answer 503, and the comparison of the stores adds them to the report. After another upload that lasts until the conflict is settled or the page is edited.

**Test.** `test_a_page_is_unavailable_while_its_files_newest_write_is_lost` and `test_another_upload_does_not_meet_a_link_to_a_lost_version`, in tests/simulation/test_withheld_keys.py.
