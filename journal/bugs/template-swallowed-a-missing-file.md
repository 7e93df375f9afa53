# A Django page was served, and cached, without its lost file

**Found by** an independent check of the clients and connectors.

**How it showed.** After a failover, a template with `{% if doc.file.size > 0 %}` answered 200 with "no attachment", and `cache_page` kept that past the repair.

**Cause.** The operators of Django's `if` turn any exception into False, and the storage only raised.

**Fix.** `open`, `size` and `url` note the error in the request. A read that lacked a file answers 503 whoever caught the error, and nothing that follows it is cached.

**Cost.** A view that catches `Missing` to show a placeholder must be marked `lists_files`.

**Test.** `a_page_is_unavailable_though_its_template_swallows_a_missing_file`, in `tests/adoption/answering.py`.
