# K98: renaming a controller with an unfinished operation broke `status`

**Found by.** An independent check of faults that the project's records had only reasoned.

**How it showed.** `/api/status` gave 500 at both sites.

**Cause.** The recorded name was looked up in the configuration, and no controller took over an operation of a name that
it did not know.

**Fix.** Such an operation falls to the site that would get the order now (`site_running`). This was mended in the work
that followed 0.4.0, before the bug was listed.

**Cost.** None.

**Test.** tests/cli/test_rival_orders.py, `test_the_switch_of_a_controller_that_is_renamed_is_shown_and_taken_over`.
