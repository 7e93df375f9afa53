# A check of the changes to keys and moves since 0.6.1

Somebody who had written none of them read the changes since c762923b that are not about adopted tables, and tried what looked wrong. The tools were scripted simulations, one Valkey, one HAProxy and a mock bucket. No lab was started and no seeds were run. Each figure is from one run.

## What broke

All five were new since 0.6.1, and no release had them.

| Fault | How it showed | Control | Now |
| --- | --- | --- | --- |
| Two of an operation's notes had one name, so a switch that was only waiting counted as checked. | A switch to east waited for one to west, and its controller restarted. It ended as `done`, saying "east already writes", and west was left as the writer. | With another name, and in 0.6.1, east writes. | Fixed, and run again. |
| The scribe's time never fell within an epoch. | Its clock was an hour fast for one write. Another file was then put twice, 10 s apart, and both were dated 3,609 s, so `If-Modified-Since` would keep the old bytes. A repair of that file was refused. | 0.6.1 gave 14 s and 24 s, and the repair 27 s. | [Fixed](../one-authority.md), and run again. |
| The ration for a bucket whose name hangs also held for one that answered. | Look-ups took 3 s and succeeded. Of 2,480 puts, 40 at a time on open connections, 936 were refused. | 0.6.1 refused none of 2,280. | [Fixed](../host-names.md) under steady load, where none of 2,280 is refused. **With 1.5 s between bursts, 48 of 200 still are,** against none in 0.6.1. |
| The cache's user kept each password that it had been given. | After a rotation, the old one still opened `siteswitch-db1`. | The default user refused it. | [Fixed](../bugs/replaced-password-opened-the-cache.md), and run again. |
| The gateway needs more rights in the application's cache. | A login with `+@all -@dangerous +flushdb` lacks `INFO`, so it could not empty the cache, and a gateway then passes no query. A login that may only run the script failed too. | Both can run 0.6.1's script. | The changelog has the step, to be taken before the upgrade. |

Two more were found by reading, and were changed without our trying them. A long hold could take a switch's way back past 60 s. Django tried its login with the first password that it had seen, which may be a token that expires.

## What held

- **Three switches in a row, there, back and there,** with the notes' clash mended. They kept their order when either controller restarted, where 0.6.1 ended at the wrong site. After an `abort` east wrote, and after a failover west did.
- **Two opposite switches** that were 1 to 60 ms apart, with one clock 2 s behind, ended in the order given.
- **Short pauses under uploads.** With 1, 2 and 3 s allowed, switches were done as in 0.6.1, in 1.8, 2.9 and 5.9 s against 2.1, 3.1 and 4.7 s. On a narrower link both releases aborted.
- **The way back after a hold of 14 s,** with the new site's bucket or content store hung. All three runs went back, and uploads stopped for at most 24.6 s.
- **HAProxy.** None of nine more spellings of `/metrics` reached the server as that path.

## The tests that were changed

We read each change that removed or replaced a line of a test, a checker or the simulator in these commits. None hides a weakening.

| Change | Verdict |
| --- | --- |
| `planned_switch` allows 60 s once a trial has failed. | Wider, as is the promise. The way back is judged only by the pause that the operation reports, and is not timed at the databases. |
| The waivers for rows that went with the only whole database, and for an early put in doubt | Wider, and bounded as their authors say. |
| `at_risk_keys` of a writer that is alone is expected to be null, where it was 2. | It cannot understate. But there is now no figure just when the most is at risk. |
| The tests of a probe over an old snapshot | Restored, and one is stricter. |
| The test of a clock that is set back now races two puts to one key. | As strict for its promise. It fails when the safeguard is taken out. |
| Marks replace the list of folders whose puts go bare. | Seven modules with labs now have the defaults: `test_access`, `test_blocks`, `test_differential`, `test_left_out`, `test_removal`, `test_check` and `test_deploy`. None stalls a store or fails over. |
| The runner reserves cores. | By reading, it drops no test and no exit code. |

## Only read

We found nothing in the notices of an emptied cache node, the bars on refused resends, the calls that waiting writes share, the fetching of parcels, the epochs on calls to the other site, the drain, the hooks' deadline, the count of rows that list a key, or `check`.

One doubt is left. A bar also follows `NoSuchUpload`, so an upload whose completion first reaches the wrong gateway should get 412 at the right one afterwards. That agrees with the first answer, but 0.6.1 would have completed it.

## Not tried

Real name servers, bars and fenced calls on PostgreSQL, the check of logins on a real gateway, a reload of HAProxy, the console, and anything at scale.
