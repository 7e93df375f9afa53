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

**Cost.** Two system calls for each request. A client that closes its sending half, or hangs up as soon as it has sent, may get 503. A slow request that outlasts its proxy's timeout is undone.

**Test.** The drills, with their load, timing and judge unchanged. `tests/test_django_backlog.py`, `test_a_delete_that_was_given_up_in_gunicorn_s_queue_is_not_run` in `tests/adoption/test_django.py`, and the two cases on hang-ups under gunicorn in `tests/adoption/answering.py`.

**Other servers, and unread bodies (N3).** WSGI has no word for a hang-up. But the input of uWSGI and of `wsgiref` is the socket itself, and waitress offers a function, so the middleware now asks those too. A request's age is not known there, so it has no grace, and no queue is shed.
A hang-up also comes behind the body, so a view that never read a large one never saw it. The rest of such a body is now read before the first write, into a temporary file from which the view can still read it. That costs a copy, and the request holds its locks meanwhile.

Each server was frozen with an abandoned delete in its socket, and the page was then saved:

| Server | No body | 300 KB, unread |
| --- | --- | --- |
| gunicorn | kept | kept |
| uWSGI 2.0.31, `--http-socket` | kept | kept |
| uWSGI behind its own `--http` router | kept | **deleted** |
| waitress 3.1.1, `--channel-request-lookahead=5` | kept | kept |
| waitress by default | **deleted** | **deleted** |

The tests are `test_a_delete_that_was_given_up_in_another_server_s_queue_spares_a_later_write`, on `wsgiref`, and `a_view_reads_its_large_body_after_it_has_written`.

**Still open.** A server or a proxy may hide the hang-up, as in the table. That test's last case shows it, and is expected to fail. If the request's age is hidden too, its environment is that of a patient client's which has just come, so no middleware can tell the two apart.

**Patient clients.** One client's giving up in a stall got patient ones refused, since a stall that has ended looks at first like a queue that will never drain. The refusals now begin only if clients are still giving up 5 s later, and the queue has not drained in between. `SITESWITCH_SHED_BACKLOG = False` turns them off. They stay on by default, since without them an overloaded site answers nobody. The test is `test_one_client_that_gives_up_in_a_stall_gets_no_patient_one_refused`.
