# A disputed key read as "not found" during a rejoin

**Found by** reading the code, at `35bcc30`, and then shown in the simulator.

**How it showed.** The writer had collected the revision beneath a write that the other site had declared lost. During the rejoin, the key had no revision at all for a round trip or more.

**Cause.** `_accept_disputed` set the write aside before it copied back what lay beneath.

**Fix.** It copies first. No site retires superseded revisions during a rejoin, so the copy stays.

**Cost.** None.

**Test.** `test_the_writer_gets_back_what_lay_beneath_a_disputed_write`, in tests/simulation/test_rival_histories.py.
