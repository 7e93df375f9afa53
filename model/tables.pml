/*
 * Transactions of adopted tables, whose safe intent is their decision: a recovery applies every one that is placed and
 * not refused. Before it places one, the scribe asks the database how all the open ones stand.
 * protocol/transactions.py has the rules in words.
 *
 * A failover is no step. After each step, `check` tries every end of the journal that a failover could find.
 * A connection may break at any moment, and the scribe's answers from the database come one at a time.
 *
 * Four macros add to the model. With DELETES, transaction 0 deletes a row. With SCHEMA, it alters a table. With
 * INCOMPLETE, a failover may find only what the standby's own keepers hold. SERIALIZABLE shows why that level is refused.
 * Each of the other macros that is tested with #ifdef or #ifndef removes one safeguard.
 */

#define N 3
#ifndef TROUBLES
#define TROUBLES 2
#endif
#define BIT(i) (1 << (i))
#define PLACE 0
#define COMMIT 1
#define REFUSE 2
#define RECORD(kind, i) (1 + (kind) * N + (i))

mtype = { idle, holding, aborted, committed };
mtype status[N] = idle;
byte locks[N];      /* two locks, which stand for rows, unique values and foreign keys */
byte saw[N];        /* the commits that it may have read */
byte sent, told_refused;
byte freed;         /* those that have lost their locks, and yet have not ended */
byte stale;         /* those that were placed in an earlier life of the database */
byte shown;         /* all that was ever visible, and so all that was acknowledged */
byte in_table;      /* what the database shows now */
byte owed;          /* what a restarted database must be given before it serves */
byte chain[2 * N], length, safe, troubles;
byte candidate = N, asked;
#ifdef INCOMPLETE
byte at_standby;    /* how much of the chain its keepers hold. The witness can make more of it safe. */
#endif
#ifdef DELETES
byte heard;         /* how much of the chain a reader at the standby knows */
byte awaited;       /* for a delete that waits, one more than the length that must be safe and heard */
bool deleted;       /* a delete of the row has been acknowledged */
#endif
#ifdef SCHEMA
bool altered, acknowledged;
#endif
hidden byte p, a, b, placed, decided, refused, kept, late;

#define AT(k, record, upto) (k < upto && chain[k] == record)
#define HAS(record, upto) (AT(0, record, upto) || AT(1, record, upto) || AT(2, record, upto) || \
                           AT(3, record, upto) || AT(4, record, upto) || AT(5, record, upto))
#define OPEN(i) (HAS(RECORD(PLACE, i), length) && !HAS(RECORD(COMMIT, i), length) && !HAS(RECORD(REFUSE, i), length))
#define CONCURRENT(i, j) (!(saw[i] & BIT(j)) && !(saw[j] & BIT(i)))

inline read_chain(upto) {
    placed = 0; decided = 0; refused = 0;
    for (a : 0 .. upto - 1) {
        b = (chain[a] - 1) % N;
        if
        :: chain[a] <= N -> placed = placed | BIT(b)
        :: chain[a] > 2 * N -> refused = refused | BIT(b)
        :: else -> decided = decided | BIT(b)
        fi
    }
    kept = placed & ~refused
}

inline append(kind, i) { chain[length] = RECORD(kind, i); length++ }

inline check() {
    for (p : 0 .. length) {
        read_chain(p);
        assert(p < safe || !(shown & ~kept));
        assert(p < safe || !(told_refused & kept));
#ifdef INCOMPLETE /* It may miss what was acknowledged, which the rejoin finds. It must apply nothing that was refused. */
        assert(p < at_standby || !(told_refused & kept));
#endif
#ifdef SCHEMA
        assert(p < safe || !acknowledged || (kept & BIT(0)));
#endif
        for (a : 0 .. N - 1) {
            /* What it built on has its outcome, and so is applied first. */
            assert(!(kept & BIT(a)) || !(saw[a] & ~decided));
            for (b : 0 .. a - 1) {
                late = (kept & BIT(a)) && (kept & BIT(b)) && CONCURRENT(a, b);
                assert(!(late && (locks[a] & locks[b])));       /* no lost update, and no broken constraint */
#ifdef SERIALIZABLE /* Transactions 0 and 1 each read what the other writes, so only one may take effect. */
                assert(!(late && a == 1));
#endif
            }
        }
    }
#ifdef DELETES
    assert(!deleted || HAS(RECORD(COMMIT, 0), heard));
#endif
#ifdef SCHEMA /* No database is given the rows of a migration that it never made. */
    assert(altered || !(in_table & BIT(0)));
#endif
    skip
}

#define HOLDS(i) ((status[i] == holding && !(freed & BIT(i))) -> locks[i] : 0)
#define HELD (HOLDS(0) | HOLDS(1) | HOLDS(2))

#ifdef COMMITS_BEFORE_IT_IS_SAFE
#define MAY_COMMIT(i) HAS(RECORD(PLACE, i), length)
#else
#define MAY_COMMIT(i) HAS(RECORD(PLACE, i), safe)
#endif
#if defined(REFUSED_BEFORE_THAT_IS_SAFE)
#define MAY_TELL(i) true
#elif defined(INCOMPLETE) && !defined(REFUSED_BEFORE_THE_STANDBY_KNOWS)
#define MAY_TELL(i) (!(sent & BIT(i)) || (HAS(RECORD(REFUSE, i), safe) && HAS(RECORD(REFUSE, i), at_standby)))
#else
#define MAY_TELL(i) (!(sent & BIT(i)) || HAS(RECORD(REFUSE, i), safe))
#endif
#ifdef NO_SAVEPOINT_OF_ITS_OWN /* An error then frees the locks of the application's savepoint, and ends nothing. */
#define MAY_FREE true
#else
#define MAY_FREE false
#endif
#if defined(SCHEMA) && !defined(MIGRATION_GIVEN_AFTER_A_RESTART)
#define IS_GIVEN(i) ((stale & BIT(i)) && i != 0)
#else
#define IS_GIVEN(i) (stale & BIT(i))
#endif
#ifdef MIGRATION_ACKNOWLEDGED_AS_IT_COMMITS
#define MAY_ACKNOWLEDGE true
#else
#define MAY_ACKNOWLEDGE HAS(RECORD(COMMIT, 0), safe)
#endif
#ifdef READERS_NOT_AWAITED
#define READERS_KNOW true
#else
#define READERS_KNOW (heard >= awaited - 1)
#endif
#ifdef OUTCOME_OF_A_DELETE_NOT_SAFE
#define OUTCOME_IS_SAFE true
#else
#define OUTCOME_IS_SAFE (safe >= awaited - 1)
#endif

inline record_outcome(i) {
    if
    :: (in_table & BIT(i)) || IS_GIVEN(i) -> append(COMMIT, i)
    :: else -> append(REFUSE, i)
    fi
}

inline commit(i) {
    status[i] = committed; in_table = in_table | BIT(i); shown = shown | BIT(i);
#ifdef SCHEMA
    altered = altered || i == 0;
#endif
    check()
}

inline ask(i) {
    if
#ifndef LATE_INTENT_PLACED
    :: i == candidate && status[i] != holding -> candidate = N; asked = 0
#endif
#ifndef OPEN_ONES_NOT_ASKED_ABOUT
    :: OPEN(i) && status[i] != holding -> record_outcome(i)
#endif
    :: else
    fi
}

/* It ends every transaction, and may lose commits that have no outcome in the journal yet. */
inline restart(loses) {
    troubles++; candidate = N; asked = 0;
    read_chain(length);
    for (a : 0 .. N - 1) {
        if
        :: status[a] == holding || (loses && OPEN(a)) ->
            status[a] = aborted; in_table = in_table & ~BIT(a);
#ifdef SCHEMA /* A restore that takes a migration may take what only readers have seen of it. */
            shown = (a == 0 -> shown & ~BIT(0) : shown)
#endif
        :: else
        fi
    }
#ifndef STATUS_BELIEVED_AFTER_A_RESTART
    stale = stale | placed; owed = placed & ~in_table
#endif
}

/* A spare scribe takes over, and what was not safe may be gone. */
inline take_over(remaining) {
    troubles++; candidate = N; asked = 0; p = remaining;
    do :: length > p -> length--; chain[length] = 0 :: else -> break od;
#ifdef INCOMPLETE
    at_standby = (at_standby > length -> length : at_standby);
#endif
#ifdef DELETES /* A reader that starts now never hears of the rest. A delete that waits asks the new scribe. */
    heard = (heard > length -> length : heard); awaited = 0;
#endif
    check()
}

#define BEGIN(i, wanted) :: d_step { status[i] == idle && !owed && !(HELD & wanted); \
                                     status[i] = holding; locks[i] = wanted; saw[i] = in_table }
#define STEPS(i) \
    BEGIN(i, 1) BEGIN(i, 2) BEGIN(i, 3) \
    :: d_step { status[i] == holding && !((sent | freed) & BIT(i)); sent = sent | BIT(i) } \
    :: d_step { status[i] == holding; status[i] = aborted } \
    :: d_step { status[i] == holding && MAY_FREE && !(freed & BIT(i)); freed = freed | BIT(i) } \
    :: d_step { status[i] == holding && !(freed & BIT(i)) && MAY_COMMIT(i); commit(i) } \
    :: d_step { status[i] == aborted && !(told_refused & BIT(i)) && MAY_TELL(i); \
                told_refused = told_refused | BIT(i); check() } \
    /* Its guard reports the outcome, or the scribe settles it. */ \
    :: d_step { OPEN(i) && status[i] != holding; record_outcome(i); check() } \
    /* The scribe takes up an intent, however late it comes. */ \
    :: d_step { candidate == N && (sent & BIT(i)) && !HAS(RECORD(PLACE, i), length); candidate = i; asked = 0 } \
    :: d_step { candidate < N && !(asked & BIT(i)); asked = asked | BIT(i); ask(i); check() } \
    /* A restarted database is given each open transaction once its outcome is safe. */ \
    :: d_step { (owed & BIT(i)) && HAS(RECORD(COMMIT, i), safe); owed = owed & ~BIT(i); in_table = in_table | BIT(i); \
                shown = shown | BIT(i); check() } \
    :: d_step { (owed & BIT(i)) && (HAS(RECORD(REFUSE, i), safe) || !HAS(RECORD(PLACE, i), length)); owed = owed & ~BIT(i) }

active proctype site() {
end:
    do
    STEPS(0) STEPS(1) STEPS(2)
    :: d_step { candidate < N && asked == BIT(N) - 1; append(PLACE, candidate); candidate = N; asked = 0; check() }
    :: d_step { safe < length; safe++ }
    :: d_step { troubles < TROUBLES && safe < length; take_over(safe) }
    :: d_step { troubles < TROUBLES && safe + 1 < length; take_over(length - 1) }
    :: d_step { troubles < TROUBLES; restart(false); check() }
    :: d_step { troubles < TROUBLES; restart(true); check() }
#ifdef INCOMPLETE
    :: d_step { at_standby < length; at_standby++ }
#endif
#ifdef DELETES
    /* The row is gone: by the caller's own commit, or else its DELETE has matched nothing. Both wait in one way. */
    :: d_step { !deleted && !awaited && (in_table & BIT(0));
#ifndef DELETE_WAITS_FOR_NO_OUTCOME
                if :: OPEN(0) -> record_outcome(0) :: else fi;
#endif
                awaited = length + 1 }
    :: d_step { awaited && heard < length; heard++ }
    :: d_step { awaited && READERS_KNOW && OUTCOME_IS_SAFE; deleted = true; awaited = 0; check() }
#endif
#ifdef SCHEMA
    :: d_step { !acknowledged && status[0] == committed && MAY_ACKNOWLEDGE; acknowledged = true; check() }
#endif
    od
}
