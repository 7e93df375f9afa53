# No role gains anything by an adoption

Up to 0.6.0, any login could call the functions with which the guard commits, and the fence believed settings (K151 to K156).

## Telling the guard from the application

The guard works in the application's session and transaction, so the database sees one user for both.

| Option | Why not |
| --- | --- |
| Grant the functions to the roles that may write a table | A user who may update one column would read whole rows, and one SQL injection would delete any file. Not built. |
| Read and seal the rows on the harness's own connection | That connection cannot see an open transaction. Not built. |
| Send a fixed secret with each call | The user can read its own queries in `pg_stat_activity`. Not built. |
| A proof: a hash of a stored secret, the transaction and the purpose | Built first. We overlooked that a role which dumps the database reads the secret too. |
| Signatures, with only a public key in the database | SQL can check RSA, but every process would need a key, and every commit three signatures. Not built. |
| **Random proofs for each transaction, whose digests the guard stores on the harness's connection** | Chosen. It costs two queries for each commit. |

A proof that leaks is of no use once its transaction has ended.

## Evidence

Anyone may set a setting that no extension has defined, whatever `GRANT SET ON PARAMETER` says. We had assumed otherwise.
So the fence reads the table `pending`, which follows savepoints as a setting does. Where a mark only makes a commit
stricter, a transaction's advisory lock serves: anyone can take it, and nobody can give it back.

## Rights

Revoking function by function would leave each future function open. The installer revokes everything and then grants the
list in `grants.sql`, at each install and upgrade. A test walks the catalog, and tries each object as four kinds of user.
