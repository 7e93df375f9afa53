# K96: `check` missed the standby's broken hook, and the certificate in use

**Found by.** An independent check of the operator's tools.

**How it showed.** It exited 0 while west's controller lacked a hook's secret, and while the processes used a
certificate with 5 days left, because a new one had been copied in without its key.

**Cause.** Hooks were tried only by the controller that answered. The expiry was read from the file.

**Fix.** Each controller tries its own hooks and renderers when it describes itself. Each process gives the expiry of
what its TLS contexts have loaded, and says so if the files do not fit. The first version set an attribute too late, and
no node could start for some minutes: it had been run only in the simulator, which has no TLS.

**Cost.** None.

**Test.** tests/cli/test_check.py and tests/readiness/test_rotation.py.
