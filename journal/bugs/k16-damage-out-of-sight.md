# A file that was gone at both sites was filed where no command showed it

**Found by** an independent check of the leads from a review of the code.

**How it showed.** `status` counted an open finding that no report had.

**Cause.** A key's second finding of damage went under `damage/more`, since `damage` had room for one.

**Fix.** Findings are kept by version, so that name is gone. The migration moves what 0.4.0 filed there.

**Cost.** None.

**Test.** `test_damage_takes_no_lost_writes_line_and_hides_under_no_newer_one` in tests/protocol/test_findings.py, and tests/stores/test_released_findings.py.
