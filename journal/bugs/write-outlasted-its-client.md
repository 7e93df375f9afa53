# A write whose client had hung up replaced that client's next one

**Found by** the recorded check, behind the shipped HAProxy, twice in one kill of a site's only scribe.

**How it showed.** A PUT was sent at 9.4 s and given up at 11.4 s. The same editor's next PUT was acknowledged as 3-933. Every read then showed the first, as 3-1023.

**Cause.** The first write went on waiting for a scribe, and drew its version later than the second. The promises allow that, since it had no answer. But an editor loses a save, and we had [mended the same for Django](django-ran-abandoned-requests.md) alone.

**Fix.** A write may be given `has_hung_up`. The guard asks it as each try gets its version, and withdraws the try if the client has gone. A version that was drawn before the hang-up lies below whatever the client sends afterwards, so no later step need ask.
Lorewiki, the HTTP guard, and the S3 gateway's puts and deletes pass it. S3's copies and joins are meant to outlast a connection.

Cancelling the handler would also have done, since a cancelled write is withdrawn. But it would cut short an application's own handlers.
Our first fix let a write go on if it got its version within 0.25 s, for a tab that is closed just after a save. That missed a request which had waited in a frozen process's socket.

**Cost.** A client that hangs up, or closes its sending half, as soon as it has sent a write may now have it withdrawn.

**Test.** `test_a_write_whose_client_has_hung_up_replaces_no_later_one` in `tests/simulation/test_waves.py`, and `tests/guard/test_hang_ups.py`.

**Still open.** A proxy may [hide the hang-up](proxy-hides-a-hang-up.md). [Copies](abandoned-upload-replaced-a-later-write.md) and [deletes in a failover](failover-applied-an-abandoned-delete.md) were mended later.
