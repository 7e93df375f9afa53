# A raw `COMMIT` returned, and nothing was committed

**Found by** an independent check of the clients, with no fault.

**How it showed.** In Django's autocommit, a job sent `BEGIN`, a call of a routine that changed an adopted row, and `COMMIT`. All three returned, and the row was as before.

**Cause.** The database refused the commit, since it bypassed the guard. The backend answers that refusal by running the statement again in `atomic`, and so ran `COMMIT` alone. The call itself had raised, until a fix allowed a routine after a raw `BEGIN`.

**Fix.** A statement is run again only if no transaction was open before it. Otherwise the refusal is raised.

**Cost.** None.

**Test.** `a_raw_commit_that_returns_has_committed` in tests/adoption/answering.py.
