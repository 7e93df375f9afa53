# One overtaken write undid the hold

**How it showed.** Twelve editors wrote through HAProxy with the hold's hooks, and one slow upload was under way at the fence. It got its 307, as documented. So did 768 other writes, over the next 2 s.
A busy site always has such a write. Nothing was lost.

**Cause.** The balancer takes a 307 from the writers' backend as news of a move, and then sends writes to the nearest site for 2 s. The `resume` hook had already routed them rightly, and the nearest site was the old one.

**Fix.** The hold counts the moves that it is told of, and stamps each write with that count. A 307 for a write from before the last move is no news, and `resume` forgets any earlier one.
A quiet time after `resume` would have missed an upload that ends later. The same run now has the one redirect, and a gap of 0.4 s.

**Cost.** One variable for each write.

**Test.** `test_one_write_that_the_fence_overtook_sends_no_other_to_the_old_site`, in tests/deploy/test_haproxy_hold.py.
