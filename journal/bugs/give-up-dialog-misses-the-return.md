# An open Give up dialog discarded a site that had come back

**Found by** an independent check of the console (K214).

**How it showed.** The site returned while the dialog was open, and no warning came.

**Cause.** Only moves repeated their dry runs, and a return changes no epoch.

**Fix.** The dialog repeats its dry run. It wants the name typed anew if the site returns. A dry run says whether the site was silent, and the dialog and the command's prompt both pass that on as `expect_silent`. The controller refuses such an order if the site answers.

**Cost.** None.

**Test.** `test_an_open_give_up_notices_that_the_site_is_back` and `give_up_on_a_site_that_has_come_back`.
