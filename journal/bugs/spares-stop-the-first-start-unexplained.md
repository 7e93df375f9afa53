# A first start with a spare place listed never opened an epoch, and nothing said why

**Found by** the simulator, in seed 7400274 with `--carry all --repair --newcomers`, on e0c9c319.

**How it showed.** The round trip was 250 ms, and the simulated operator listed a third site and a second witness before the first epoch had opened. None ever did.

**Cause.** That much is meant: with no journal, nothing says which places have the seats. But the scribe drops the refusal, and `check` advised starting the keepers and the scribe, which were running.

**Fix.** Where no keeper has an epoch and the file lists spares, `check` and `status` say to start without them. The simulated operator now waits for the first epoch, as the manual's steps assume. An order given in that state is refused for that reason.

**Test.** `test_check_says_why_no_first_epoch_opens_while_the_file_lists_spares`, in tests/simulation/test_seats.py.
