# Real Cassandra in the lab

Cassandra 5.0.9 runs from the `cassandra-all` jars on Java 17, so the lab has no stand-in. The POM inherits Cassandra's parent
POM, which pins the libraries. Maven took 81 s to fetch them, and 24 s with its parallel collector. The fetched Java has its
own list of authorities, so Maven is given the machine's.

## One address for neighbours and strangers

Peers dial a node's broadcast address, which has to be the relay's. `prefer_local` moves neighbours to the direct address, but
only after first contact, so a cut could part a node from its own site. Callers bind no source address either. The first
bytes of Cassandra's handshake name the caller, though, so the relay reads them and lets a neighbour through untouched.

## Accounts that work during a cut

By default the accounts live on one node, so a site could need the link to log in. Here every node holds them and reads its
own copy. The first try also turned on `CassandraAuthorizer`, and `CREATE TABLE` then failed during a cut, once for each
table, as "no hosts available": the table was made, and the grant to its creator could not reach every node. The lab has one
account, so it has no authorizer.

On a very busy machine, one start in 14 waited in vain for the account to reach west. Its logs were lost, and 11 further starts
did not repeat it, so the cause is not known. One way there is a `CREATE ROLE` that times out after reaching one node, and that
the retry then skips. The set-up now reads the accounts at `ALL`, which repairs that.

## Coming back empty

A wiped node has no accounts to log in with, no keyspace, and a new identity at an address that its peers know. Replacing it the
usual way streams the data back, which is the very repair that the product has to show, and it needs the link. So each node's
disk is copied once, right after the keyspace is made, and a wiped node starts from that copy: 7 s, with the link cut. Garage
comes back the same way.

## The commit log

Loading 100,000 pages took 151 s while the loaders sat at 7% of a core. Synced 2 KB writes to one node, on a busy machine and disk:

| Commit log, `batch` mode | One writer: writes/s, KB to disk for each | 128 writers: writes/s |
| --- | --- | --- |
| Mapped (the default) | 102, 74 | 1,953 |
| Direct I/O | 168, 6 | 3,258 |
| LZ4, which appends | 148, 6 | 4,164 |

The default would have capped the whole site just under its 2,000 edits a second. The lab uses LZ4, which also works on file
systems without direct I/O, and 128 writer threads in place of 32. The load then took 44 s.

## Starting faster

Tests start many labs, and Cassandra is nearly all of the wait. Two nodes on two cores that other work also used, one run each:

| Java's options | Stores ready, s | CPU for one node, s |
| --- | --- | --- |
| Default | 32 | 25 |
| First compiler tier only | 26 | 14 |
| That, without bytecode verification | 27 | 14 |
| That tier, with a class-data archive (17 s to build) | 29 | 14 |
| The archive alone | 30 | 19 |

Only the compiler tier mattered. It costs peak speed, so the lab sets it only on two cores or fewer.

## Freeing a closed session

The test that drops 60 sessions to a dead node aborted now and then with "pure virtual method called", in 0.2.0 too: twice in 21 runs. Both times the main thread was
letting go of a session that it had just closed. We take it that the driver's own thread was still giving up a reconnection. The last 64 closed sessions are now kept, so each is
freed much later. 36 runs then passed. That is some evidence, and no proof.
