/* An armed failover to west, with a consent of no loss, beside a writer at east that may only seem to be lost.
 *
 * A chain is the set of its entries. Each keeper holds one, and any call may be lost or late, so every step is taken
 * for one keeper at a time. `time_passes` stands for the whole of --after-s. Two controllers may each fire, and any
 * process may stop for good at any point. An operator disarms it, in the journal or by a note at the standby.
 */

#define EAST 0
#define WEST 1
#define WITNESS 2

#define WRITE 1
#define DISARMING 2
#define OPENING 4

#define two(k) ((k & 1) + (k >> 1 & 1) + (k >> 2 & 1) >= 2)
/* A hook may stop east, so west must be sure to write. */
#define run_hooks() assert(consented && two(opened))
#define is_newer(k, e, c) (epoch[k] > e || (epoch[k] == e && chain[k] > c))

/* The keepers. */
byte promised[3] = 1, epoch[3] = 1, chain[3];
bool stuck[3];

/* East's scribe. */
byte term = 1, entries;

/* West's stores and its casebook. */
byte arrived;
bool fired, noted;

/* What clients and the operator have seen. */
byte acknowledged, recent, firings;
bool disarmed, declined, consented;

inline append(k) {
    promised[k] <= term && (epoch[k] != term || chain[k] != entries) ->
    promised[k] = term; epoch[k] = term; chain[k] = entries; stuck[k] = false
}

#define holds(k, entry) (epoch[k] == term && chain[k] & entry -> 1 << k : 0)
#define is_safe(entry) two((holds(EAST, entry) | holds(WEST, entry) | holds(WITNESS, entry)))

/* With the promises of these two keepers, which leave a third that knows nothing of it. */
inline take_over(a, b) {
    promised[a] > term || promised[b] > term ->
    k = (is_newer(a, epoch[b], chain[b]) -> a : b);
    if
    :: chain[k] & OPENING -> assert(consented)  /* Only a failover within the consent keeps the old site out. */
    :: else ->
        term = (promised[a] > promised[b] -> promised[a] : promised[b]) + 1;
        promised[a] = term; promised[b] = term; stuck[a] = false; stuck[b] = false; entries = chain[k]
    fi;
    k = 0
}

active proctype east() {
    byte k;
end:
    do
    :: d_step { !((entries | acknowledged) & WRITE) -> entries = entries | WRITE; recent = WRITE }
    :: d_step { append(EAST) }
    :: d_step { append(WEST) }
    :: d_step { append(WITNESS) }
    :: d_step { is_safe(WRITE) -> acknowledged = WRITE }
    :: d_step { entries & WRITE -> arrived = WRITE }
    :: d_step { take_over(EAST, WEST) }
    :: d_step { take_over(EAST, WITNESS) }
    od
}

active proctype time_passes() {
end:
    do
    :: d_step { stuck[EAST] = true; stuck[WEST] = true; stuck[WITNESS] = true; recent = 0 }
    od
}

active proctype operator() {
end:
    if
    :: entries = entries | DISARMING;
end_safe:
       d_step { is_safe(DISARMING) -> disarmed = true }
#ifdef DISARM_LOOKS_BEFORE_ITS_NOTE
    :: !fired -> noted = true; disarmed = true
#else
    :: noted = true; disarmed = !fired
#endif
    fi
}

#if defined(EVIDENCE_NOT_CHECKED_AGAIN)
#define is_evident(k) true
#elif defined(EVIDENCE_OF_ONE_PLACE)
#define is_evident(k) (k != WEST || stuck[k])
#else
#define is_evident(k) stuck[k]
#endif

inline promise(k) {
    !(granted >> k & 1) && promised[k] < mine && is_evident(k) ->
    promised[k] = mine; granted = granted | 1 << k;
    if
    :: is_newer(k, end_epoch, sealed) -> end_epoch = epoch[k]; sealed = chain[k]
    :: else
    fi
}

inline open(k) {
    !(opened >> k & 1) && promised[k] <= mine ->
    promised[k] = mine; epoch[k] = mine; chain[k] = sealed | OPENING; opened = opened | 1 << k
}

active [2] proctype firer() {
    byte mine, granted, end_epoch, sealed, counted, opened;
end:
    stuck[WEST] && stuck[WITNESS];
#ifdef NOTE_READ_BEFORE_THE_CLAIM
end_unnoted:
    !noted;
#endif
end_claim:
    d_step {
#ifndef NO_CLAIM
        !fired ->
#endif
        fired = true; firings++; assert(firings == 1)
    }
#ifndef NOTE_READ_BEFORE_THE_CLAIM
end_note:
    !noted;
#endif
    d_step { mine = (promised[WEST] > promised[WITNESS] -> promised[WEST] : promised[WITNESS]) + 1; counted = chain[WEST] }
end_promises:
    do
    :: d_step { promise(EAST) }
    :: d_step { promise(WEST) }
    :: d_step { promise(WITNESS) }
    :: two(granted) && granted >> WEST & 1 -> break
    od;
    skip;
#ifdef OPENED_BEFORE_THE_COUNT
end_early:
    d_step { open(WEST) }
#endif
    d_step {
#ifndef COUNTED_BEFORE_THE_SEAL
        counted = sealed;
#endif
#ifdef ARMING_NOT_IN_THE_SEALED_STATE
        declined = counted & WRITE & ~arrived;
#else
        declined = (counted & WRITE & ~arrived) || sealed & DISARMING;
#endif
        consented = !declined
    }
end_consent:
    consented;
#ifdef HOOKS_BEFORE_THE_OPENING
    run_hooks();
#endif
end_opening:
    do
    :: d_step { open(EAST) }
    :: d_step { open(WEST) }
    :: d_step { open(WITNESS) }
    :: two(opened) -> break
    od;
    skip;
    run_hooks();
    /* West writes. None of these may fail later either. */
end_judged:
    do
    :: d_step { assert(!(acknowledged & ~arrived)); assert(!(acknowledged & recent)); assert(!disarmed) }
    od
}
