# Looking for the next test that fails now and then

## The problem

CI runs 8 labs at once on a slower machine than ours. Twice a different test on real stores failed there and not here, each time through a
race in the product. A green run says little about a fault that shows once in twenty.

## Ways to make one show

| Way | What it ran | Found |
| --- | --- | --- |
| Reading every test that starts a process, with the code that it relies on | | A port race, and many suspects that did not fail |
| Holding a lab to 1 to 3 cores | The benchmarks' tests, `tests/stores/`, the network's and the API's tests; 8 of PostgreSQL's 40 times each | Nothing. The test slows down as much as the lab, so it wins no new race. |
| [Stopping the lab's nodes at random](races/hiccup.py), while the test runs on | Nearly every test that starts a whole lab, up to five times, with pauses of up to 0.4, 0.5 or 0.9 s | Nothing at 0.4 s with 2 nodes stopped on average. One fault at 0.5 s with 7, and two at 0.9 s with 4 or 5. |
| [Repeating what the tests assume](races/soak.py) straight after each command | 26 rounds of switch, failover, rejoin, resolve and audit on one lab | Two assumptions that are false |
| [Pausing each process in the simulator](races/pauses.py), at each moment of a command | 168 cases for each of 10 commands, in a few minutes | Both short limits in the product. Try this first. |
| Giving Hypothesis random seeds | 187 tests, 12 times | Nothing |

The labs were in memory, on a machine with a load of 40 to 110 on 32 cores. A slow disk was imitated only by stopping the stores.

## The classes

| Class | Case | Fix |
| --- | --- | --- |
| A short limit meant to pass over a dead node also fails a slow one | `switch` and `failover` gave the scribes 0.5 s, so as not to wait for a frozen spare. With one scribe, that was a refusal: 4 of 168 cases each, with pauses of 0.9 s. | If none has answered, they wait 3 s more for the first. 0 of 168. |
| | `status` gave the database 0.25 s, and then had no findings and no operation: 2 of 168, and once in the runbook's test. | It waits until the database has been silent for 2 s. One that already has been still costs 0.25 s. 0 of 168. |
| Doing once what may not take, and then waiting for its effect | A test read a key once, and waited 90 s for the cache to hold it. A read need not fill the cache. It failed once, and not in 25 more rounds, so the cause is inferred; an eviction after the read fails it every time. | The read belongs inside the wait. |
| Taking "it listens" for "it has settled" | A switch straight after a restart of every node was aborted 7 times of 7, since the scribe opened a new epoch during its check. The test of the production wheel had only its `--help` calls in between, 4.7 s in one run. | The test waits for that epoch. The abort is right: a switch holds only for the epoch that it was checked in. |
| Choosing a free port long before it is used | PostgreSQL's tests chose one on 127.0.0.1, and then ran `initdb`. Beside a process that kept opening ports, the first test failed. | They have a loopback address of their own: 20 of 20 passed. |
| A hidden time limit | A test looked into a cache node through the product's adapter, and so had a reader's 0.45 s. It left the other site writing, and two more tests failed. | It connects as the other site does, with 5 s. |
| | Hypothesis allows an example 200 ms. Two tests had kept that default. We could not make them fail. | No deadline. |
| One failure leaves a fault in force for the next tests | The adoption tests stall and cut the link. | A fixture undoes that. |

With pauses of 1.4 s the simulator found the same two limits and no third. Its sweep of `failover --dry-run` at that length did not finish.

## Left as they are

- A put that is followed at once by a cut may be reported as `maybe_lost`, since its outcome has not left the site: 2 times of 7. A test that
  expects `lost` needs a later delete, or a wait.
- The drill `careless-copy` must see the files that it put back before their next sweep, at least 10 s after the first. On two cores it looked 4.9 s after the deletes,
  and the sweep would have to fall in the last 0.7 s before that.
- A cache node has 0.45 s to answer, and one that misses an eviction is emptied. A test that expects an entry to stay can fail then. None did. The cache's own tests keep that limit too.
- A stall of 2 s or more in a keeper's disk or a scribe refuses writes, by design. The drills that allow no refusal would fail.
- The tests in `tests/deletes/test_repair.py` expect east to write, so one that fails between two moves still fails the rest.
- Labs over several addresses have no link to hold their block, so another lab takes the same one about once in 15,000.

## Wrong guesses

- That reads at the old site would trail the end of a `rejoin`, or `conflicts list` a `resolve`. Neither did in 26 rounds: `rejoin` waits for the site to hold its repairs.
- That a writer in PostgreSQL's test of convergence could lose all 12 writes of a batch, and index an empty list. Of 3,600 batches the smallest kept 9.
- Three failures of our own making: we changed the source under a running test.

## A set-up that the product undid

`careless-copy` held every promise once but was inconclusive: the deleted files that it had put back were not there when it looked. Most likely a repeat of the delete's removal came in between.
It now asserts the first removal, empties the queue of repeats as a day would, and copies until it sees the files. So no repeat can do the scrubber's work either.

## A reused process id

A whole run failed because `kill` waited for a killed process's id to vanish, and a new process had taken it. With 32,768 ids and eight labs, ids wrap within minutes.
A process is now known by its id and its start time wherever the lab waits for one or finds one. Between listing a node's processes and stopping them there remain some
milliseconds in which a short-lived child could end and its id be taken. We have not seen that.
