# A file's delete is a note in its transaction

## The problem

Django's storage puts off a file's delete until its transaction has committed. Only the process knew that the delete was due. If it died, or [its commit went unanswered](bugs/file-change-left-unfinished.md), the rows were gone and the file stayed.
Meanwhile others had to be kept from counting on the file. That took a bookmark for each change, a wait of 10 s, a count of each transaction's progress, a way to call a delete off, and a thread that retried for a minute.
A replacement already travelled as a note in one of the transaction's rows, and had neither problem, unless there was no such row.

## The rule

From the commit on, the note decides what the file is, at both sites. Bringing the key into line is housekeeping, which anyone may do once the transaction's outcome is safe: the request itself, an auditor after 2 s, the next to change the file, or `adopt --remove`.
All four run one function, `guard/file_changes.py`. There used to be two.

| Question | Options | Choice |
| --- | --- | --- |
| What does a delete's note remove? | The file's bytes, known by their digest; or its versions up to a bound | The bound, which includes lost writes, and their replays until the key is deleted. A refill can bring an old note back, and by digest that would delete a later upload of the same bytes. |
| Who acknowledges when an auditor deleted first? | Take "not found" for done; or send the same request | The same request. The guard then waits for the readers again, as for any resend. |
| A replacement that no row can carry | Do it after the commit; or refuse | Refuse, with 503. Otherwise new rows can stand beside old bytes. |
| A delete that no row can carry | Refuse; delete before the commit; or keep the note in this database | Keep it here. Refusing would break every site between `--observe` and `adopt`, and deleting early loses the file if the commit fails. |
| How long does such a local note count? | For good; or for its epoch | For its epoch. The other site never hears of it and may use the file, as in [an earlier bug](bugs/old-bookmark-deletes-reused-file.md). |
| One note at a time, or all at once? | | All at once. Each call reads all the transaction's rows to find a carrier, so a thousand deletes would read them a thousand times. |

## What it costs

- A transaction that only deletes a file now commits a row too, which takes two round trips.
- Each site's auditors look at the notes once a second.
- Before the first `adopt --observe` there is nowhere to keep a note. A delete is then tried once after the commit, and gets 504 if that fails.
- If the process dies and the epoch ends within about 3 s, a delete with only a local note is forgotten. It was never acknowledged.

`django/storage.py` had 613 lines and five jobs. It is now the storage's interface alone, beside `changes.py`, `uploads.py`, `signatures.py` and `views.py`.
