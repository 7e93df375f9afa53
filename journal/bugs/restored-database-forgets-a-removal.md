# A restored database forgot that a bucket was given back

**Found by** an independent check of the operator's tools.

**How it showed.** The standby was restored to before `adopt --remove` of a bucket. The application deleted an object from its bucket. The next `adopt` served that file at both sites, and a second `--remove` wrote it back.

**Cause.** A removal was recorded, and began a generation of adoptions, only for tables. So the restored database went on saying that the bucket's first copy was whole, and then what the bucket lacks means nothing.

**Fix.** A bucket's removal is recorded as a table's is, and a database that has missed it catches up in the same way: by its auditors, or at the start of `adopt` or `--remove`. It keeps its record if the other site has finished a later adoption of that kind.

**Cost.** A site whose database is older than a bucket's removal is not ready until it has reached the other site's.

**Test.** `test_a_database_from_before_the_removal_brings_no_deleted_file_back` in tests/adoption/test_bucket_changes.py.
