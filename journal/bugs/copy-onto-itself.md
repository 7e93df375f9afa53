# A copy onto itself undid a racing put or delete

**Found by** an independent check of the S3 gateway (K184).

**How it showed.** One client changed a file's metadata while another replaced or deleted it. Both were acknowledged, and the old bytes stayed.

**Cause.** The copy read its source, and then put it with no condition.

**Fix.** It replaces only the version that it read, and otherwise reads again. After ten tries it gets 503.

**Cost.** None without a race.

**Test.** `test_a_copy_onto_itself_undoes_no_racing_change`, in tests/adoption/test_gateway_files.py.
