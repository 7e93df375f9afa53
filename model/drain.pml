/* A switch's drain, with the rules of recovery/drain.py and scribe/drain.py. Two shares, each with one write, use one
 * body store at the new site. That store has one outage, from which it may come back as it was at any earlier moment.
 *
 * The switch must open with both writes in the store. A restore excuses that only if it left no sign in time: no share
 * met the outage before the answer that the scribe opened on, and no share's watermark fell before the fence.
 *
 * There is no clock. What the code gets from durations is assumed here:
 *   - every share has made its first look before the outage;
 *   - the probe that follows a failed copy still meets the outage;
 *   - the watermark that a later attempt falls back to was seen before the outage, whichever auditor has the share.
 * The store's watch may miss the outage, and notices only a watermark that is lower than the one it wrote.
 */

#define ROUND 1
#define FINAL 2
#define OVER 3
#ifdef LARGE
#define MOST_ATTEMPTS 2
#define is_followed true
#else
#define MOST_ATTEMPTS 1
#define is_followed (me == 0)
#endif

mtype = { NONE, SILENT, FELL, DONE, AGAIN, ABORT };

/* The store, with each cell's body and its copy of that cell's watermark. */
bool has[2], beacon[2];
bool up = true, had_outage, restored;

/* Each cell's database, and what the store's watch last wrote. */
bool mark[2], incarnation[2], expected[2];

/* The shares. */
byte attempt[2], proved[2];
bool begun[2], first_mark[2], first_incarnation[2], ceiling[2], checked[2], probing[2];
mtype doubt[2] = NONE;

/* The scribe, and its one call to each share. */
byte wanted = ROUND, attempts[2], asked[2] = ROUND, asked_attempt[2];
mtype answer[2] = NONE;
bool finished[2];

/* Only for the property. */
bool met[2], met_by_answer[2], met_by_proof[2], fell_before_fence;

#define trusted (mark[me] && beacon[me])

#ifdef NEWEST_WATERMARK_BELIEVED
#define start trusted
#else
#define start (trusted && (attempt[me] == 0 || ceiling[me]))
#endif

#ifdef FALLEN_WATERMARK_IGNORED
#define continues (incarnation[me] == first_incarnation[me])
#elif defined(NEW_INCARNATION_IGNORED)
#define continues (trusted >= first_mark[me])
#else
#define continues (trusted >= first_mark[me] && incarnation[me] == first_incarnation[me])
#endif

#ifdef EARLIER_ROUND_STANDS
#define is_proved (proved[me] > 0)
#else
#define is_proved (proved[me] == asked[me])
#endif

#ifdef DONE_WHILE_PROBING
#define is_done is_proved
#else
#define is_done (is_proved && !probing[me])
#endif

#ifdef ANSWER_TO_AN_EARLIER_ATTEMPT_COUNTS
#define is_current (asked[me] == wanted)
#else
#define is_current (asked[me] == wanted && asked_attempt[me] == attempts[me])
#endif

#define is_serving (asked[me] && answer[me] == NONE && asked_attempt[me] == attempt[me])

inline note_watermark() {
    if
    :: !had_outage -> ceiling[me] = trusted
    :: else
    fi
}

proctype cell(bit me) provided (wanted != OVER) {
end:
    do
    /* The store's replication, the follower and the watch. */
    :: d_step { is_followed && up && !mark[me] -> has[me] = true; mark[me] = true }
    :: d_step { up && beacon[me] < expected[me] -> mark[me] = false; expected[me] = false; incarnation[me] = true }
    :: d_step { up && beacon[me] >= expected[me] && mark[me] -> beacon[me] = true; expected[me] = true }

    /* The share. */
    :: d_step { asked[me] && asked_attempt[me] > attempt[me] ->
        attempt[me] = asked_attempt[me]; begun[me] = false; probing[me] = false; doubt[me] = NONE; proved[me] = 0;
        first_mark[me] = false; first_incarnation[me] = false; checked[me] = false }
    :: d_step { !begun[me] && up ->
        begun[me] = true; first_mark[me] = trusted; first_incarnation[me] = incarnation[me]; checked[me] = start;
        note_watermark() }
    :: d_step { begun[me] && !checked[me] && up -> has[me] = true; checked[me] = true }
    :: d_step { begun[me] && !checked[me] && !up -> met[me] = true;
#ifndef FAILED_COPY_NOT_PROBED
        probing[me] = true
#endif
        }
    :: d_step { probing[me] -> probing[me] = false; doubt[me] = (doubt[me] == NONE -> SILENT : doubt[me]) }
    :: d_step { is_serving && begun[me] && doubt[me] == NONE && (checked[me] || asked[me] == ROUND) ->
        proved[me] = asked[me];
        if
        :: !up -> met[me] = true;
#ifndef SILENT_LOOK_PASSES
            doubt[me] = SILENT
#endif
        :: up && !continues -> doubt[me] = (trusted < first_mark[me] -> FELL : SILENT)
        :: else -> note_watermark()
        fi }
    :: d_step { is_serving && begun[me] && (doubt[me] != NONE || is_done) ->
        met_by_answer[me] = met[me];
        answer[me] = (doubt[me] == NONE -> DONE : (doubt[me] == FELL && asked[me] == FINAL -> ABORT : AGAIN)) }

    /* The scribe's calls to it. */
    :: d_step { answer[me] != NONE ->
        if
        :: answer[me] == AGAIN && attempts[me] < MOST_ATTEMPTS ->
            attempts[me]++; finished[me] = false;
#ifndef ONLY_THE_SHARE_THAT_NOTICED_BEGINS_AGAIN
            attempts[1 - me]++; finished[1 - me] = false
#endif
        :: answer[me] == ABORT || (answer[me] == AGAIN && attempts[me] == MOST_ATTEMPTS) -> wanted = OVER
        :: answer[me] == DONE && is_current -> finished[me] = true; met_by_proof[me] = met_by_answer[me]
        :: else
        fi;
        answer[me] = NONE; asked[me] = wanted; asked_attempt[me] = attempts[me]; met_by_answer[me] = false }
    od
}

/* A body is stored before its watermark. */
inline go_back(n) {
    if
    :: skip
    :: beacon[n] -> beacon[n] = false
    :: has[n] -> beacon[n] = false; has[n] = false; restored = true
    fi;
    fell_before_fence = fell_before_fence || (wanted == ROUND && first_mark[n] && !beacon[n])
}

init {
    atomic { run cell(0); run cell(1) };
end:
    do
    :: atomic { wanted != OVER && !had_outage && begun[0] && begun[1] ->
        had_outage = true; up = false; go_back(0); go_back(1) }
    :: d_step { wanted != OVER && !up -> up = true }

    /* The fence, and the opening. */
    :: d_step { wanted == ROUND && finished[0] && finished[1] -> wanted = FINAL;
        finished[0] = false; finished[1] = false; met_by_proof[0] = false; met_by_proof[1] = false }
    :: d_step { wanted == FINAL && finished[0] && finished[1] ->
        wanted = OVER;
        assert((has[0] && has[1]) || (restored && !met_by_proof[0] && !met_by_proof[1] && !fell_before_fence)) }
    od
}
