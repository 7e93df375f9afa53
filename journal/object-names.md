# Naming bodies, and two things that Garage does differently

A key's name is any 255 bytes. The first encoding escaped each unsafe byte as three, for up to 765, within S3's limit of 1,024. The contract
suite's first run on Garage failed with a database error at a name of 127 `é`s: its LMDB engine takes keys of 511 bytes, of which the
bucket's id takes some. A real title in a script other than Latin would have failed the same way.

Base 64 for every name would fit, but nobody could read a listing. So a name is escaped if that takes at most 200 characters, and is
otherwise written in base 64, which takes at most 340.

The same run showed that Garage reports an error for each absent key in a bulk delete, which the client raises for the whole batch.
Sweeps repeat on purpose, so absent keys are the usual case. Each removal is now its own request.
