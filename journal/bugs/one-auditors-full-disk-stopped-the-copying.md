# One auditor's full disk stopped the copying of large files, and `check` passed

**Found by** an independent check of standbys and spares, on labs of 0.7.0.

**How it showed.** The standby's first auditor could write no temporary file. All ten uploads of 2 MB went bare, and six were still uncopied after 70 s, though its neighbour was well. `check` passed, and a failover lost the six.

**Cause.** An auditor gave its duties away only for want of CPU, and nothing that `check` tried needed a temporary file.

**Fix.** An auditor that can write no temporary file declines its calls while a neighbour answers, and `check` and `status` name it. For any other cause, a lane that has stood still for 5 s and is failing is tried by the next auditor too, and fails `check`.

**Cost.** While a fault that both share lasts, two auditors retry the lane. An auditor tries a temporary file three times a second. A disk with room for that trial and not for a body still makes uploads bare, and each is then copied about 5 s late.

**Test.** `test_a_neighbour_takes_a_stuck_lane_and_check_names_it` and the one after it, in tests/simulation/test_duties.py.

**A fault in the first fix.** An auditor that had been given a new bucket passed its lanes to one that still had the old, so the watermark rose for files that the new bucket lacked. tests/simulation/test_changed_stores.py caught it. Such a lane is no longer passed on.
