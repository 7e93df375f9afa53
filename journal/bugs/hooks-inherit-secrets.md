# Hooks and jobs inherited their parent's secrets

**Found by** an independent check of access.

**How it showed.** A hook's environment held the operators' tokens and the stores' passwords, and history shows a hook's last line to viewers.

**Cause.** Both were started with their parent's whole environment.

**Fix.** A hook starts without the variables that the configuration names as secrets. A job keeps those that a guard or a gateway's client needs. The three names that AWS's and PostgreSQL's tools read always pass: a hook that moves DNS may rely on them, and would first fail in an emergency.

**Cost.** A hook that used one of those variables needs it under a second name. A hostile hook is not confined: it has its parent's user, and so its files.

**Test.** `test_a_hook_inherits_only_the_secrets_that_are_meant_for_every_program`, in tests/cli/test_hook_processes.py.
