# A rival site's database was taken for restored at its rejoin

**How it showed.** One of 45 seeds that were steered through [rival histories](../going-alone.md#both-sites-are-told-to-go-on) distrusted a database that had never gone back. That site could then vouch for none
of its unanswered writes, so two findings stayed open and `rejoin` never ended `done`. Nothing was lost. An earlier run of 110 such seeds had shown it once, untraced.

**Cause.** The rejoin takes the rival's watermarks back to those that it last published. While it went on alone, it had collected superseded rows above them. Its database had also restarted,
so the auditors searched it for every commit between its mark and the end of its time as the writer, and missed the collected rows.

**Fix.** The mark for rows goes back no further than the site's own commits that both histories share.

**A wrong guess.** The first script collected a deleted row, and passed without the fix. A row beneath a tombstone counts as held. Only a superseded one is missed.

**Test.** `test_a_row_that_the_rival_collected_is_no_sign_of_a_restore`.
