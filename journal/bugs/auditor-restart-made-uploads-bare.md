# The restart of one auditor made uploads bare, or had them refused

**Found by** an independent check of uploads, on labs of 0.7.0.

**How it showed.** With four clients uploading, each orderly restart of the standby's first auditor made 4 to 9 uploads bare. With `at_risk_seconds = 0`, 17 to 49 were refused.

**Cause.** A lane forgave one failure. But one lost connection fails every upload that is under way, so the second marked the lane as trailing, and none tried the other auditor.

**Fix.** A failure counts against a lane only if its upload began after the first failure.

**Cost.** Where all auditors fail, each upload that was under way makes one more try.

**Test.** `test_an_auditors_restart_makes_no_upload_bare_and_refuses_none`, in tests/simulation/test_uploads.py.
