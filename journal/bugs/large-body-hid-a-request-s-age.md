# A large body hid how long a request had waited

**Found by** an independent check of [the fix for abandoned requests](django-ran-abandoned-requests.md).

**How it showed.** With Ethernet's segment size, POSTs of 150 KB to 2 MB that had been given up 8 s earlier replaced a later edit, 12 times of 12. With the loopback's size, none did.

**Cause.** The age came from the time at which the socket last got data. Reading the headers opens the window, more of the body comes, and the 5 s of grace began anew.

**Fix.** A request whose body is chunked or over 16 KiB has no grace. The check saw the bug only above 100 KB, but a kernel's first window may be smaller than that one's.

**Cost.** Closing a tab during such a save undoes it, if it has committed nothing. A view that never reads the body still cannot see a hang-up behind it.

**Test.** `a_large_request_of_unknown_age_changes_nothing_once_its_client_has_hung_up` in tests/adoption/answering.py.
