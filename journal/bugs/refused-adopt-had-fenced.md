# A refused `adopt` had fenced the tables

**How it showed.** The application built a unique index at the writer while `adopt` ran. The command said "Nothing changed" and exited 3, but the tables then refused every direct write.

**Cause.** Each failed check was reported as a refusal, whenever it ran. The tables are compared once more behind the fence, and the check of a restored writer ran only there. Any check could also fail after `--add-keys` had added its columns.

**Fix.** A step records what it is about to change before it changes it. A run that has any such record does not end `refused`. It needs attention, says how the tables stand, and names both ways on. The check of a restored writer also runs before any change.

**Why it does not undo.** Once the fence is up, the application's commits make revisions, and the standby's tables have been emptied. Undoing is a whole `adopt --remove`, which can itself be refused, and would end the protection of an application that is working well behind the guard. Nothing can keep a migration out while both sites' tables are taken one by one, short of locking them all.

**Test.** tests/adoption/test_command.py.
