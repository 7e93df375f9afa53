# A killed guard's will was sometimes not carried out

**Found by** CI on a busy machine, once, in `test_a_will_is_carried_out_only_when_its_process_has_ended[killed]`.

**How it showed.** The process was killed just after it had left its will, and the node did nothing. No answer is wrong then: deletes wait out the dead guard's lease, as they do without a will.

**Cause.** By reading, and not reproduced. A TLS 1.3 server sends session tickets after the handshake. If a process dies with bytes unread, its kernel resets the connection, and a reset rightly proves nothing.

**Fix.** Nodes send no tickets, which no caller used. So nothing is ever sent to a testator.

**Cost.** None.

**Test.** That test, unchanged.
