# The cache served a deleted file that was read with `guard().get`

**Found by.** An independent check of the clients.

**How it showed.** A view cached the body that `siteswitch.django.guard().get` returned. Both sites served it after the file's delete.

**Cause.** Only the storage noted which kinds had been read.

**Fix.** That guard's `get`, `get_as`, `size` and `keys` note their kind.

**Cost.** Outside a request or `reading()`, each of those makes one more call to the guard's thread.

**Test.** In `tests/adoption/test_django_answers.py`, `a_delete_voids_what_was_read_with_the_guard`.
