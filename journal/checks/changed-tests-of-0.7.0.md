# The changed tests of adopted tables in 0.7.0

The [redesigned commit](../safe-intents.md), [what writes](../what-writes.md) and [watching definitions](../definitions.md) changed or deleted many tests. A reviewer who wrote none of them read each diff from 0.6.1 to bcaf1fe7 that concerns adopted tables, Django or the SQL gateway, with the simulator's transactions and their checkers. Each had to be as strict as before, and each deleted test's promise had to have a test. [An earlier check](known-losses.md#changed-tests) lists the changes that are weaker on purpose.

This is reading. The only tests that were run for it are the two ports below.

## Cover that was lost

| Change | What no test showed | Now |
| --- | --- | --- |
| The test that a restarted promotion leaves the same transactions out now asserts that it applies the same ones. | Transactions that 0.6.1 left open are still left out. | The old test, ported to such transactions, passed in both cases. It is back since 7fbc8ce3. |
| test_deposed.py lost its test of a program's own connections, with the closing of sockets that it tested. | That test had a promoted replica and an old primary that still answered. Its successors hand the guard the other site's database, which meets the same comparison with no takeover. | 7fbc8ce3 tests the read check and a block after a real promotion. |

A third looked like one. The test of a database that forgets a transaction of the last release lost its case where the marks do not fall. A port of that case failed, with no finding where it expected three. But the port is not the old test, since neither of its transactions is reported, so nothing says that one had committed. Both were absent at both sites, and neither had been acknowledged.

## Deleted tests

| Deleted | Its promise is now in |
| --- | --- |
| The gateway's two tests that a reply waits for earlier commits, and the 17 ways that must not show an unsafe commit. | test_unsafe_reads.py. Each way must show a safe row, all look at the doubtful one, and a failover must keep it. |
| The safeguard `no_order_of_transactions`. | test_placed_transactions.py and the model's broken variants, for the mechanism that replaced it. |
| A transaction waits for the one before it, under a spare scribe too. | One test with both cases, which asserts the same order at the standby. |
| test_django_calls.py, on which statements may write. | The cases of answering.py that send a call in each spelling and by each method of a cursor. The gateway's random conversations cover the scanner that finds a `COMMIT`. |

## As strict, or stricter

- The simulator now holds every transaction that a database has shown to last, and not only the acknowledged ones. A refused one may never have taken effect, in any of its tries. The one new excuse is for two tries of the same transaction.
- A bare `expect_read()` became `view()`, which is the whole of the old check. Eight references that were passed uncalled were missed at first, and would have failed. bcaf1fe7 mended them.
- The expected failures that became plain tests keep their steps, and most now assert the refusal's cause and the way out too. Those of an added key, a temporary table's ids and a racing `cache.add` assert the stated behaviour instead.
- The random applications keep their old statements, since the named `SET CONSTRAINTS` comes from a second stream, and every name exists.
- The random conversations now fix the gateway's code for a refusal at 40001, at the writer too. test_connections.py still checks the real one.
- The tests' own connections now say that they are migrations. Only the dropping of a rule reads that setting, and test_dumps.py turns it off for eight kinds of drop.
- Two tests of test_tables.py changed afterwards. One now expects the refusal of a `DELETE` that bypasses the guard and matches nothing, which is stricter. The other damages its table without a cascade, and keeps its assertions.

## What a passing test did not prove

The test of code that races a plan became a plain one, and adds its code with `CREATE STATISTICS` alone. [Another statement still won that race](rights.md).

## The last edits

A second reviewer read those that followed the first whole run.

| Test | Verdict |
| --- | --- |
| test_rotation.py, test_valkey.py, test_excuses.py, test_controllers_knowledge.py | As strict. The first now takes a broken pipe for the reset that it is. |
| `transactions_handed_over_late`, in test_placed_transactions.py | **Weaker.** It takes out two safeguards at once, so it no longer shows that the early hand-over is needed. It should take out one, with a deleted row in its script. It now does. |
| test_wagtail.py | The same assertions, but it probes the standby before each switch, which a switch now needs. |
| test_names.py | It follows the product: requests wait where they were refused. Nothing checks that one which waits ends at its deadline. |
| test_holds.py | Looser by design: the count of held time is zero after 10 s of relief, and not after one. |

`test_nor_is_an_applications_transaction` changed after that review. Its stand-in for the journal follows the new commit, its database gets watermarks, and it expects the guard to report that it has lost track. A third reviewer found it as strict.
One test of test_names.py failed in a whole run, as it does after a pause of one second. It now stretches that second, and asserts the shipped value, as that reviewer asked.
