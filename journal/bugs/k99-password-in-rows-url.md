# K99: a password in a `rows` URL was accepted

**Found by.** An independent check of the operator's tools.

**How it showed.** `check --offline` passed `?password=`, and a password with a slash.

**Cause.** One pattern looked for one spelling.

**Fix.** Any colon before the URL's `@`, and each of libpq's secret parameters in any encoding, is refused without being
quoted. So is a secret in an S3 endpoint.

**Cost.** A file that had one must move it to `password`.

**Test.** tests/cli/test_config.py, `test_a_secret_in_a_url_is_refused_and_not_quoted`.
