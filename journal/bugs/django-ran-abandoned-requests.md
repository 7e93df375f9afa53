# Django ran a delete long after its client had given up

**Found by** CI on a busy machine, twice, in `tests/adoption/test_django_drills.py::test_planned`.

**How it showed.** "In the end east answers 404, though 2-6750 was acknowledged and nothing replaced it."

**Cause.** The switch lost nothing. gunicorn fell behind the load, and it runs every request in its queue, whether or not the client is still there. The failed run's record and database show it:

| Time | Event |
| --- | --- |
| 88.3 s | The page's only DELETE is sent to east, whose queue is long. |
| 103.9 s | Its client gives up. |
| 124.2 to 128.7 s | West acknowledges a PUT of the page as 2-6750. |
| 127.0 to 144.6 s | The writes move back to east, in epoch 3. |
| After that | East makes the tombstone 3-8669. The pages written just before and after it hold the bodies of PUTs that were sent to east between 87.3 and 89.5 s. |

The queue also kept the site from recovering: east answered none of the load's requests that were sent after 30 s.

**Fix.** The middleware looks at gunicorn's socket, and begins no request whose client has hung up. A request may also wait long for a row's lock, so after 5 s it looks again, before the first commit or direct write of a key. Under ASGI a hang-up already undid the request.

That alone was not enough. On a starved machine the queue settled at the clients' 15 s, so each request began just before its client left, and `test_emergency` saw no write acknowledged for 95 s. Now, once a client has given up after over 5 s in the queue, requests that have waited half as long get 503, for as long as that wait. The kernel says how long a TCP connection's data has waited. A fixed limit on the wait would refuse patient clients of a site that is merely slow.

Two other ways were considered, and not tried. The judge could let an unanswered delete take effect at any later time, which the promises allow; but an editor would still lose a page, and the judge would miss real losses. And every hang-up could undo its request at once, as under ASGI; but then closing a tab during a usual save would undo it, after whatever else the view had done.

An independent check then showed that a body of 150 KB hides the hang-up until it is read, and that such a request committed within its 5 s. The wait in the queue now counts towards those. It also found that one client's giving up in a stall of 8 s got 7 of 10 patient writes refused.

**Cost.** Two system calls for each request. A client that closes its sending half, or hangs up as soon as it has sent, may get 503. A slow request that outlasts its proxy's timeout is undone. Other WSGI servers are as before.

**Test.** The drills, with their load, timing and judge unchanged. `tests/test_django_backlog.py`, `test_a_delete_that_was_given_up_in_gunicorn_s_queue_is_not_run` in `tests/adoption/test_django.py`, and the two cases on hang-ups under gunicorn in `tests/adoption/answering.py`.

**Still open.** The way below was reasoned about, and not built.

- Under another server, a delete that was given up removes a later save: `test_a_delete_that_was_given_up_in_another_server_s_queue_spares_a_later_write`, on `wsgiref`. WSGI has no word for a hang-up or for a request's age, so each server would need code of its own, and a way to test it.

**Patient clients.** One client's giving up in a stall got patient ones refused, since a stall that has ended looks at first like a queue that will never drain. The refusals now begin only if clients are still giving up 5 s later, and the queue has not drained in between. `SITESWITCH_SHED_BACKLOG = False` turns them off. They stay on by default, since without them an overloaded site answers nobody. The test is `test_one_client_that_gives_up_in_a_stall_gets_no_patient_one_refused`.
