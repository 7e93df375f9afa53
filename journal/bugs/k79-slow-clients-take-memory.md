# Slow uploads and dead links took several times the stated memory

**Found by.** An independent check of the guard, Lorewiki and the read path.

**How it showed.** 250 paused uploads of rows held 1,113 MiB, and keys with dead links 258 MiB of a budget of 64.

**Cause.** A row was gathered in memory but counted as spooled. The last chunk was held twice. Only links with a version were counted. An idle
connection also kept its last response.

**Fix.** Rows are gathered as bodies are, and all uploads share [32 MiB of memory](../slow-clients.md). Every link is counted, and a response is let
go once it is sent.

**Cost.** When many uploads are slow, small ones go through temporary files too. The HTTP guard hashes a body that follows a row twice.

**Test.** `tests/lorewiki/test_memory.py`, `test_half_sent_rows_take_little_memory_and_can_be_finished` in `tests/guard/test_over_http.py`, and
`test_links_count_whether_or_not_their_keys_exist`.
