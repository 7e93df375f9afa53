# Django's `migrate` was refused at the standby that waited for it

**Found by** an independent check of applications.

**How it showed.** With django.contrib.postgres, `migrate` failed with `Unavailable` before it had begun.

**Cause.** Its system checks queried the database before the connection was exempt from the read check.

**Fix.** The exemption begins with the command.

**Cost.** None.

**Test.** `test_migrate_s_system_checks_may_query_a_standby_that_waits_for_it`, in tests/adoption/test_django.py.
