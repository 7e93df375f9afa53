# On a full link, uploads timed out and never went bare

**Found by** an independent check of uploads, on 759d12a5.

**How it showed.** At 20 Mbit/s, thirty clients each put 8 MB. None went bare, 25 got no answer, and the others took 93 s of the 28 promised.

**Cause.** A client's body was read only as fast as the lane's window had room. The window kept each piece prompt, so the lane never trailed, and only the pieces after the client's last byte had a limit.

**Fix.** All of a put's waits for the window count toward one limit: 5 s, and half a second for each MB. The lane then trails, and its puts go bare.

**Cost.** Puts that used to wait for a full link are now bare, so a failover can lose them.

**Test.** `test_clients_are_not_kept_waiting_for_a_full_link`, in tests/simulation/test_uploads.py.
