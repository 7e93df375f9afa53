/*
 * The writes of one key, and failovers that decide those with no outcome. A database's restart is decided alike.
 * It follows protocol/early.py, protocol/promotion.py and protocol/writing.py.
 *
 * A record enters the journal as it becomes safe. Answers are not steps: every answer that a guard may give counts as
 * given, even after a failover. Each macro that is tested with #ifdef or #ifndef removes one safeguard,
 * but UPLOADS, which adds puts whose parcels have only their rows, and whose bodies are forwarded to the standby.
 */

#ifndef WRITES
#define WRITES 3
#endif
#ifndef KEYED /* whether a write's tries share an idempotency key */
#define KEYED 1
#endif
#ifndef FAILOVERS
#define FAILOVERS 2
#endif

mtype = { none, commits, fails, committed, presumed, refused, unknown };

typedef Write {
    bool deletes;
    bool conditional;
    byte expected; /* the version that its condition names; the key begins at version 0 */
    byte client;   /* the version of its first try */
    bool retried;
    bool parcel;   /* is safe */
    bool early;
    bool large;    /* it is forwarded */
    bool body;     /* is durable at the standby */
    byte epoch;    /* the failovers before its intent */
    bool looked;   /* its guard has seen that its condition holds, or need not look */
    bool shadowed; /* an earlier try was early, conditional and open at its intent */
    bool denied;   /* the database refused it, and no try had committed */
    bool stray;    /* a copy of an intent, whose version no guard was told */
    mtype verdict = none;
    bool resent;
    mtype fate = none;
    bool row;      /* is in the writer's database */
    bool lost;
    bool overruled;
    bool after_loss; /* its first try had been lost when it was sent */
};

Write w[WRITES + 1];
byte last, failovers;
byte deciding;     /* in a failover, the next write whose row may be missing */
hidden byte v, u, head, first, put, applied;
hidden byte one, two, three;

#define EACH(i) for (i : 1 .. last)
#define TRIES(a, b) (KEYED && w[a].client == w[b].client)
#define COUNTS(i) (w[i].fate == committed || w[i].fate == presumed)

#ifdef RESEND_ACKNOWLEDGED_EARLY
#define FRESH(i) true
#else
#define FRESH(i) !w[i].resent
#endif
#ifdef ACKNOWLEDGED_BEFORE_ITS_PARCEL
#define SHIPPED(i) true
#else
#define SHIPPED(i) w[i].parcel
#endif
#define ACKNOWLEDGED(i) (w[i].verdict == commits && (w[i].fate == committed || (w[i].early && SHIPPED(i) && FRESH(i))))

#ifdef REFUSED_BEFORE_THAT_IS_SAFE
#define TOLD_REFUSED(i) (w[i].verdict == fails && (!w[i].deletes || w[i].fate == refused))
#else
#define TOLD_REFUSED(i) (w[i].verdict == fails && \
    (w[i].stray || !(w[i].early || w[i].deletes) || w[i].fate == refused || w[i].fate == unknown))
#endif

/* A resend would be told that it succeeded, now or once a repair has replayed it. */
#define CONFIRMED(i) (ACKNOWLEDGED(i) || w[i].fate == committed || \
    (w[i].fate == unknown && w[i].verdict == commits && !w[i].overruled && !w[i].resent))

inline check() {
    EACH(v) {
        assert(!(ACKNOWLEDGED(v) && (w[v].parcel || w[v].fate != committed) && !w[v].row)); /* only a bare put is lost */
        assert(!(TOLD_REFUSED(v) && w[v].row));
        assert(!(w[v].large && ACKNOWLEDGED(v) && !w[v].row));
        assert(!(w[v].large && w[v].row && !w[v].body)); /* no row of a forwarded put dangles, anywhere */
        for (u : 1 .. v - 1) {
            assert(!(w[u].row && w[v].row && w[u].client == w[v].client)); /* it takes effect once */
            /* No recovery applies a try after its resend has been told that their condition failed. */
            assert(!(TRIES(u, v) && w[v].denied && !w[v].shadowed && w[u].row && w[u].verdict != commits));
            /* No write succeeds over a put that its condition excludes. */
            one = w[v].conditional && w[v].expected < u && w[u].row && !w[u].deletes && CONFIRMED(u);
            assert(!(one && (CONFIRMED(v) || (w[v].deletes && w[v].row))));
            /* The resend of a lost put undoes no delete. */
            one = w[v].row && !w[v].deletes && w[u].row && w[u].deletes && w[u].verdict == commits && KEYED;
            assert(!(one && w[v].client < u && w[v].after_loss));
        }
    }
}

/* The guard has filled in the write. The scribe says whether it is early. */
inline intend(carried) {
    w[last].epoch = failovers;
    w[last].early = carried && !w[last].deletes;
#ifndef CONDITIONAL_PUT_EARLY_BESIDE_A_RIVAL
    for (u : 1 .. last - 1) { w[last].early = w[last].early && (!w[last].conditional || w[u].fate != none) }
#endif
#ifndef RESEND_NOT_SHADOWED
    for (u : 1 .. last - 1) {
        w[last].shadowed = w[last].shadowed || (TRIES(u, last) && w[u].fate == none && w[u].early && w[u].conditional);
    }
#endif
#if defined(NO_LOOK)
    w[last].looked = true;
#elif defined(LOOK_BEFORE_THE_VERSION) /* It held at some earlier time. */
    w[last].looked = !(w[last].early && w[last].conditional) || !w[last].expected || w[w[last].expected].row;
#else
    w[last].looked = !(w[last].early && w[last].conditional);
#endif
#ifndef TWO_TRIES_EARLY
    for (u : 1 .. last - 1) {
        w[last].early = w[last].early && !(TRIES(u, last) && w[u].fate == none);
    }
#endif
    w[last].parcel = carried && !w[last].deletes && !w[last].early;
#ifndef DELETE_PASSES_AN_OPEN_PUT
    for (u : 1 .. last - 1) { /* `follows_puts`: it is turned away, and may be tried again */
        if
        :: w[last].deletes && w[last].conditional && !w[u].deletes && w[u].fate == none ->
            w[last].verdict = fails; w[last].fate = refused
        :: else
        fi
    }
#endif
    skip
}

/* Its parcel and its body may each never arrive. The try is then refused, and the next may be bare. */
inline intend_large() {
    w[last].large = true;
#ifdef LARGE_PUT_EARLY
    intend(true);
#else
    intend(false);
#endif
}

inline repeat(i) {
    last++;
    w[last].deletes = w[i].deletes; w[last].conditional = w[i].conditional; w[last].expected = w[i].expected;
    w[last].client = w[i].client; w[i].retried = true; w[last].after_loss = w[w[i].client].lost;
}

/* `judge` in sql/commits.sql. */
inline judge(i) {
    head = 0; first = 0; one = true;
    EACH(u) {
        head = (w[u].row -> u : head);
        first = (!first && w[u].lost && TRIES(u, i) -> u : first);
        one = one && !(w[u].row && TRIES(u, i));
        one = one && !(first && u > first && (w[u].row || (w[u].lost && !TRIES(u, i))));
        one = one && !(w[u].row && u > i && (w[i].conditional || w[u].conditional || w[u].resent));
    }
    one = one && (!w[i].conditional || (head == w[i].expected && !w[head].deletes));
    w[i].denied = !one && w[i].conditional && !w[i].deletes;
    EACH(u) { w[i].denied = w[i].denied && !(TRIES(u, i) && w[u].verdict == commits || TRIES(u, i) && w[u].row) }
    w[i].verdict = (one -> commits : fails); w[i].row = one; w[i].resent = one && first;
}

/* `rule_on`, and `decide_outcomes` for the rest. */
inline decide() {
    EACH(v) {
        if
        :: w[v].fate == none && w[v].row -> w[v].fate = committed
        :: COUNTS(v) && !w[v].row -> w[v].lost = true
        :: else
        fi
    }
    put = 0; applied = 0;
    EACH(v) {
        one = false;   /* another try stands in its way */
        two = false;   /* a later write with a condition has committed */
        three = false; /* a commit lies above the version that it expected */
        EACH(u) {
#ifndef COMMITTED_TRY_IGNORED
            one = one || (u != v && TRIES(u, v) && COUNTS(u));
#endif
#ifndef LOST_TRY_IGNORED
            one = one || (u < v && TRIES(u, v) && w[u].lost);
#endif
#ifndef LATER_CONDITION_IGNORED
            two = two || (u > v && COUNTS(u) && (w[u].conditional || w[u].resent || w[u].lost));
#endif
            three = three || (w[v].expected < u && u < v && COUNTS(u) && !(applied & 1 << u));
        }
        if
        :: w[v].fate != none
        :: w[v].fate == none && w[v].deletes ->
            w[v].row = !one && !(w[v].conditional && three);
            w[v].fate = (w[v].row -> committed : refused)
        :: else ->
#ifndef OPEN_PUT_NOT_APPLIED
            w[v].row = w[v].early && w[v].parcel && !one;
#endif
            w[v].fate = (w[v].row -> (two -> presumed : committed) : unknown);
            w[v].lost = !w[v].row;
#ifndef PUT_NOT_OVERRULED
            w[v].overruled = put && !w[v].early;
#endif
            put = (w[v].row -> v : put); applied = applied | w[v].row << v
        fi
    }
}

/* If it fails, the guard gives the version up with no parcel, and waits for nothing. */
inline look(i) {
    head = 0;
    EACH(u) { head = (w[u].row -> u : head) }
    w[i].looked = head == w[i].expected && !w[head].deletes;
    w[i].stray = !w[i].looked; w[i].verdict = (w[i].looked -> none : fails)
}

/* A relay sends a parcel without asking the scribe, and outlives its term. So the parcel may become safe after its put's
   verdict and outcome, and only the keepers' promises stop it. */
#ifdef KEPT_AFTER_THE_SEAL
#define UNSEALED(i) true
#else
#define UNSEALED(i) (w[i].epoch == failovers)
#endif

#define MAY_RETRY(i) (!w[i].retried && (KEYED || TOLD_REFUSED(i)))
#define STEPS(i) \
    :: d_step { !deciding && i <= last && w[i].early && !w[i].stray && !w[i].parcel && w[i].looked && UNSEALED(i); \
                w[i].parcel = true; check(); skip } \
    :: d_step { !deciding && i <= last && w[i].fate == none && w[i].verdict == none && w[i].looked && \
                (!w[i].large || ARRIVED(i)); judge(i); check(); skip } \
    :: d_step { !deciding && i <= last && w[i].fate == none && w[i].verdict == none && !w[i].looked; look(i) } \
    :: d_step { !deciding && i <= last && w[i].fate == none && w[i].verdict == none; w[i].verdict = fails } \
    :: d_step { !deciding && i <= last && w[i].fate == none && w[i].verdict != none; \
                w[i].fate = (w[i].verdict == commits -> committed : refused); check(); skip } \
    :: d_step { !deciding && i <= last && last < WRITES && MAY_RETRY(i); repeat(i); intend(true) } \
    :: d_step { !deciding && i <= last && last < WRITES && MAY_RETRY(i); repeat(i); intend(false) }

#ifdef COMMITS_BEFORE_ITS_BODY
#define ARRIVED(i) w[i].parcel
#elif defined(COMMITS_BEFORE_ITS_ROW)
#define ARRIVED(i) w[i].body
#else
#define ARRIVED(i) (w[i].parcel && w[i].body)
#endif
#define UPLOADING(i) \
    :: d_step { !deciding && i <= last && w[i].large && !w[i].parcel && UNSEALED(i); w[i].parcel = true } \
    :: d_step { !deciding && i <= last && w[i].large && !w[i].body && w[i].fate == none; w[i].body = true } \
    :: d_step { !deciding && i <= last && last < WRITES && !w[i].deletes && MAY_RETRY(i); repeat(i); intend_large() }

active proctype site() {
end:
    do
    :: atomic {
        !deciding && last < WRITES;
        last++;
        w[last].client = last;
        if :: w[last].deletes = true :: skip fi;
        if
        :: skip
        :: w[last].conditional = true;
           do :: w[last].expected < last - 1 -> w[last].expected++ :: break od
        fi;
        if
        :: d_step { intend(false) }
        :: d_step { intend(true) }
#ifdef UPLOADS
        :: d_step { !w[last].deletes; intend_large() }
#endif
        :: d_step {
            !w[last].deletes; intend(true); w[last].stray = true; w[last].verdict = fails;
#ifdef PARCEL_SENT_WITH_THE_INTENT
            w[last].parcel = true;
#endif
        }
        fi
    }
    STEPS(1) STEPS(2) STEPS(3)
#ifdef UPLOADS
    UPLOADING(1) UPLOADING(2) UPLOADING(3)
#endif
#if WRITES > 3
    STEPS(4)
#endif
    :: d_step { !deciding && failovers < FAILOVERS && last; failovers++; deciding = 1 }
    /* The journal gives back each committed delete and carried put. Any other row may be missing. */
    :: d_step { deciding && deciding <= last; deciding++ }
    :: d_step {
        deciding && deciding <= last && !(COUNTS(deciding) && (w[deciding].parcel || w[deciding].deletes));
        w[deciding].row = false; deciding++
    }
    :: d_step { deciding > last; decide(); deciding = 0; check(); skip }
    od
}
