# A keeper believes nothing that it has not checked

## The problem

One flipped bit in a keeper's file turned a delete of `File-12` into a delete of `File-13`. Readers ask the nearest keeper only, so a
switch applied it, and said that nothing was lost. SQLite checks its write-ahead log, but not the pages of the file itself.

## What is checked

A checksum on each entry was our first plan, and it is not enough. A bit can also change a row's key, a page's count of rows, or the flag
by which the newest state was found. Each of those hides a row and leaves every checksum right.

| Damage | How it shows |
| --- | --- |
| An entry's bytes or its key | A CRC-32 of both, in the row |
| A row that a query passes over | Each entry names the one before it. "Absent" is answered only from an entry that spans the version. |
| The first or last rows | The facts hold both ends of the chain, under their own checksum. |
| The flag for entries with a state | It is gone. Its column holds the checksum, and the search walks back along the chain. |
| The format's number | It is stored twice, so damage is not taken for a newer release's file. |
| An entry in a keeper's memory | A second CRC from the scribe, over its place and its records. Keepers and readers check it. |
| The write-ahead log | SQLite drops the rest of the log. That is an old copy of the disk, which the peers' ticks show. |

The scribe's CRC leaves out the state, because a release that adds a field encodes it differently. The row's CRC covers it.
`tests/journal/test_damage.py` flips every bit of every header, and one in each third byte elsewhere, and no answer changes.

## What the keeper does then

| Option | With one other place lost |
| --- | --- |
| Empty the disk, and join as a new member | It cannot vote, since that takes both other places. One bit would turn a failover into a forced one, with an incomplete report. |
| Cut the chain at the damage, and pull | It forgets entries that only it and the lost place held, which may have been acknowledged. |
| Patch the rows in place | It works only while the b-tree is sound, and needs a second way for when it is not. |
| **Copy into a new file, and fetch only what cannot be read** | Chosen. It keeps its promises and its vote, and any one peer will do. It needs room for the copy. |

The first remains for damaged promises, and for an entry that no peer has. A keeper that is mending still serves the entries that it can
read, or two damaged keepers would wait for each other.

A full check at each start would delay a restart by as long as the journal is, so checks are made on reading, and by a slow walk. Our
first walk read 2,000 versions four times a second. On an idle journal those are 2,000 entries with a state each, all decoded in the keeper's one thread,
so it now reads 64 entries a second.

A file of format 1 gets its checksums as it stands. Damage from before the upgrade is not found.
