# Dry runs, a prompt and a rolling check that did not say what would happen

**Found by.** An independent check of the operator's tools.

**How it showed.** Each was seen once, or read in the code. A dry run with too short a pause said `done`. A dry run with
another order's id got 200. The prompt of `--give-up-on` held in any epoch. `check --rolling` failed between the two
sites' auditors in an upgrade.

**Cause.** The dry run did not apply the switch's own lower bound, and never looked in the casebook. `reconcile` had no
expected epoch. Unlike schemas counted as a fault whatever the releases.

**Fix.** Each now does. Unlike schemas pass `--rolling` only while the auditors' releases differ.

**Cost.** A controller of 0.4.0 refuses a `--give-up-on` that was confirmed at the prompt. `--yes` works.

**Test.** tests/simulation/test_verdicts.py, `test_the_answer_is_true`, and tests/cli/test_check.py.
