# A forked child's files all failed on conda-forge's Python

**How it showed.** Each call to the blob store raised `AttributeError`.

**Cause.** That build has no `os.memfd_create`.

**Fix.** The C library's is called through ctypes. A temporary file would fail where `/tmp` is mounted `noexec`.

**Cost.** None.

**Test.** The first test of forked workers in tests/guard/test_sync.py, which removes the function.
