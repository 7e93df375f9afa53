# Under ASGI, a task that outlived its view could not use the ORM

**Found by** [an independent check of Django](../checks/django.md).

**How it showed.** The view answered 200, and the task's write raised `CurrentThreadExecutor already quit or is broken`.

**Cause.** The middleware is synchronous, so asgiref sent the task's calls to the request's thread, which had moved on.

**Fix.** Such calls go to a thread of their own, once the request has ended. If it was undone they raise `Unavailable`, so that half a request never takes effect.

**Cost.** The middleware wraps one function of asgiref's.

**Test.** See `a_task_outlives_its_request_unless_that_is_undone`, in tests/adoption/answering.py.
