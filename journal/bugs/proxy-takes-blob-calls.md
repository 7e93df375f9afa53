# The application's `HTTP_PROXY` took some of the blob store's calls (K113)

**How it showed.** Uploads failed behind an egress proxy, while `check` was clean.

**Cause.** Of the harness's S3 clients, only obstore obeys those variables.

**Fix.** No store is reached through a proxy. obstore has no option for that, but a proxy that is named displaces the variables. So it is given one that excludes every host.

**Cost.** A blob store must be reachable directly, as `check` always required.

**Test.** `test_the_applications_proxy_gets_no_request` in tests/stores/test_s3.py.
