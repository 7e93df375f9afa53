# A job's children ran at both sites

**Found by** an independent check of the documented limits (K211).

**How it showed.** `run` and its warden were killed together. After a switch, both sites' workers went on working.

**Cause.** The parent's death signal reaches only the job's first process.

**Fix.** The warden holds a pipe for each of the job's process groups, set up so that the kernel sends that group SIGKILL when the pipe closes.
A PID namespace or a cgroup would leave no gap, but needs privileges, or a user namespace, in which programs such as cron cannot change their user.

**Cost.** The warden lists its descendants twice a second. A process that has left the job's group is covered from the next listing on.

**Test.** `test_no_process_is_left_if_the_warden_is_killed_with_its_runner`.
