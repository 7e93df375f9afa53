/* One entry on its way to the near keeper and a far one, over a link of any slowness. It follows scribe/followers.py.
 *
 * Time passes in ticks of a second. The far keeper may lose its disk once. It is then back after a lease at the
 * soonest, with what the near one has by then. Its answers may still be on their way to the scribe.
 */

#define WORD 2
#define LEASE 3
#define OLD 3
#define QUEUED 2

chan calls = [QUEUED] of { bool, byte };   /* whether it has the entry, and its age */
chan answers = [QUEUED] of { bool, bool, byte }; /* the same, and between them whether the keeper holds the entry */
bool near, far, wiped, refilling, safe, word;
byte away, word_age;
byte copies;     /* of the entry, on the link */
byte unanswered; /* the calls with the entry of whose end the scribe has yet to hear */

#define OLDER(age) (age < OLD -> age + 1 : OLD)

#ifdef LATE_WORD_COUNTS
#define COUNTS word
#else
#define COUNTS (word && word_age <= WORD)
#endif

#ifdef RESENT_BY_THE_CLOCK
#define MAY_SEND true
#else
#define MAY_SEND (unanswered == 0)
#endif

active proctype world() {
  bool entry, held;
  byte age, n;
  do
  :: atomic {
       if
       :: near = true
       :: nfull(calls) -> calls ! false, 0
       :: nfull(calls) && !safe && MAY_SEND -> calls ! true, 0; copies++; unanswered++
       :: nempty(calls) && nfull(answers) ->
            calls ? entry, age; copies = copies - entry;
            if /* An entry may fail to join its chain. */
            :: far = far || (entry && !refilling)
            :: skip
            fi;
            answers ! entry, far, age
       :: nempty(answers) -> answers ? entry, word, word_age; unanswered = unanswered - entry
       :: near && COUNTS -> safe = true
       :: !wiped -> wiped = true; refilling = true; far = false
       :: refilling && away >= LEASE -> refilling = false; far = near
       :: /* The connection ends. */
            do :: calls ? _, _ :: answers ? _, _, _ :: empty(calls) && empty(answers) -> break od;
            copies = 0; unanswered = 0; word = false
       :: /* A tick. */
            n = len(calls);
            do :: n > 0 -> calls ? entry, age; calls ! entry, OLDER(age); n-- :: else -> break od;
            n = len(answers);
            do :: n > 0 -> answers ? entry, held, age; answers ! entry, held, OLDER(age); n-- :: else -> break od;
            word_age = OLDER(word_age); away = (refilling -> OLDER(away) : 0)
       fi;
       entry = false; held = false; age = 0;
       /* What is safe is in two places, once the far keeper votes. */
       assert(!safe || refilling || (near && far));
       /* No retry joins a queue that still holds its first try. */
       assert(copies <= 1)
     }
  od
}
