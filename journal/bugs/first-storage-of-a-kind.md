# A file's URL was checked by the first storage of its kind

**Found by.** Reasoned in the project's own records.

**How it showed.** With a public and a signed storage of one kind, either the signed one's files needed no signature or the public one's URLs gave 404. So did those of a storage that is not in `STORAGES`.

**Cause.** The view took the first storage of the kind that it found.

**Fix.** A bare URL is served only if every listed storage of the kind is public. A storage whose lifetime is not the strictest puts that in its URLs, under the signature.

**Cost.** Bare URLs of a kind that also has a signed storage stop working.

**Test.** `tests/adoption/test_django_answers.py`, `each_storage_of_a_kind_has_its_own_urls`.
