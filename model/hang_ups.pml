/* A client gives up on a delete, and then puts the key again. A failover may come at any moment, and applies a delete
 * that has a version and no safe refusal. So the delete must never get a version above that put's.
 *
 * With UNREAD, a proxy hides the hang-up from a guard that has left any write unread. That guard sends what it had heard
 * before the client can have given up.
 *
 * Scribes change, and forget their older puts. Other clients put other keys.
 */

byte head = 1;      /* The newest put's version, or the scribe's opening. */
byte forgotten = 1; /* The scribe knows of each put above this. */
byte remembered;    /* The client's put, as the scribe remembers it. */
byte put;
bool waits = true;

active proctype client() {
    waits = false;
    atomic { head++; put = head; remembered = head }
}

active proctype others() {
    do
    :: atomic { head < 5 -> head++ }
    :: atomic { head < 5 -> head++; forgotten = head; remembered = 0 } /* A spare takes office. */
    :: atomic { forgotten = head; remembered = 0 }
    :: break
    od
}

active proctype guard() {
    byte heard, seen;
    do
    :: atomic { heard = head; seen = (waits -> heard : seen) } /* Any answer of the scribe's. */
    ::
#if defined(NO_HISTORY)
        seen = heard;
#elif defined(UNREAD)
        skip;
#elif defined(SEEN_AFTER_THE_LOOK)
        if :: waits :: else -> break fi;
        heard = head;
        seen = heard;
#else
        seen = heard;
#ifndef NO_LOOK
        if :: waits :: else -> break fi;
#endif
#endif
        atomic { /* The call reaches the scribe. */
            if
#ifndef SCRIBE_DOES_NOT_COMPARE
            :: remembered > seen
#ifndef FORGOTTEN_PUTS_PASS
            :: !remembered && forgotten > seen
#endif
#endif
            :: else -> assert(!put); break
            fi
        }
    od
}
