# One slow auditor made a sound store go backwards

**Found by** the fourth run at the full size, and then an independent check of the system at its limits, on 759d12a5.

**How it showed.** Beside an auditor that was stopped for 450 ms in every 500, a store that had lost nothing was taken to have gone backwards six to eight times a minute. Switches took up to 75 s.

**Cause.** The slow auditor declined its calls, so the next took its duties, but it went on with them too. Both wrote one watermark object, and the older value landed last.

**Fix.** An auditor that declines its calls also leaves its duties. And the watermark's second copy is now each auditor's own. A shared watermark that has fallen is no restore while the copy that this auditor wrote in its last round is still there.

We did not make the watermark itself the highest of several objects. It must be able to fall, and an idle auditor's old object would hold it up.

**Cost.** One more small object for each auditor that has ever watched a cell's store, and one more read when a watermark has fallen. Whoever else reads the watermark just then still sees it low, which can cost a switch a round.

**Test.** `test_one_auditors_late_watermark_is_not_taken_for_a_restore` and `test_it_leaves_its_duties_to_the_next_until_it_is_well`, in tests/simulation/test_slow_auditors.py.
