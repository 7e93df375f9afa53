# A request that committed nothing and answered 409 kept its upload

**Found by** an independent check of the clients and connectors.

**How it showed.** A view saved a model with a file inside `atomic`, caught the `IntegrityError`, and answered 409. Both sites kept the file.

**Cause.** Files were taken back only if the view raised, or its outermost block was undone.

**Fix.** They also are if the view has undone any block, has committed nothing, and answers with an error. A view that undoes nothing may mean to keep its file.

**Cost.** None.

**Test.** `a_request_that_refuses_a_duplicate_leaves_no_file`, in tests/adoption/answering.py.
