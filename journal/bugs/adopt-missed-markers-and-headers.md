# `adopt` dropped folder markers, and missed replaced headers

**Found by** an independent check of the S3 gateway (K191).

**How it showed.** Empty folders vanished. An object that old code had given other headers kept its old ones.

**Cause.** The listing left out empty objects that end in a slash. Only ETags were compared.

**Fix.** Markers are copied, and given back. A file that is already copied has its headers compared. The date alone would not do: it misses a change within the same second. It spares the request only once the first copy is finished. A second independent check found the same fault in guards after `adopt --remove`, so they make the same comparison.

**Cost.** One HEAD for each copied file in each listing of a first copy, and one for each file that is given back.

**Test.** `test_folder_markers_are_adopted_and_given_back` and `test_headers_that_old_code_replaces_are_followed`, in tests/adoption/test_bucket_changes.py.
