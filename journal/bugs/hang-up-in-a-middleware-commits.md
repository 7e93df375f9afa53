# Under ASGI, a request committed though its client had hung up

**Found by** [an independent check of Django](../checks/django.md).

**How it showed.** A hang-up while a synchronous middleware ran was ignored, and the whole request took effect.

**Cause.** The request's thread heard of a hang-up only if it was waiting for a task that could be cancelled.

**Fix.** Just before the commit, the middleware asks whether Django has cancelled the request's own task.

**Cost.** None.

**Test.** See `a_hang_up_during_a_middleware_undoes_the_request`, in tests/adoption/answering.py.
