# The simulator took a given-up write for one that was kept

**How it showed.** In seed 1270108064 at `35bcc30`, one conditional upload was acknowledged at east as 3-1630 and, when it was resent, at west as 1504-1924. The rule `writes_once` failed.

**What happened.** Its row reached west and its bytes did not. East was lost, and the operator ran `reconcile --give-up-on east`, which rolled the file back to 1-425 and ended the line as `given_up`.
The client then resent the upload, which had expected 1-425. Nothing had written the key since the rollback, so the resend committed under a new version. The guard promises exactly that for a first try that is lost.

**A wrong guess.** The report was incomplete, so we first took it for [K15](k15-resend-overwrites-edit.md). But west knew the first try, and answered `DUPLICATE` before it wrote again.

**Cause.** The product was right, and the rule was wrong. It excused a first try whose row was lost, but not one whose body was given up.

**Fix.** The rule now passes over a pair only if both are tries of one write, and the first has a line that ended `given_up`. Any other write between a condition's version and its commit still fails it.

**Test.** `test_a_conditional_upload_that_was_given_up_may_be_sent_again`, which fails under the old rule.
