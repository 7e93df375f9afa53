# A 304 lacked `Cache-Control` and `Expires`

**Found by** an independent check of unusual settings.

**How it showed.** A file became `no-store` and kept its ETag, and a cache in front went on renewing it.

**Cause.** The 304 had only the validators.

**Fix.** It has those two headers too.

**Cost.** None.

**Test.** `test_a_304_says_how_long_the_file_may_be_kept`, in tests/adoption/test_public_files.py.
