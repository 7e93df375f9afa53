/*
 * The copies of one acknowledged carried put, while keepers erase and lose their disks and sites are lost.
 * It follows protocol/horizon.py, journal/depot.py and operations/reconcile.py.
 *
 * Place 0 is the first writer, 1 the standby and 2 the witness. One site is lost, and one keeper loses its disk.
 * A keeper erases by the last state that it has heard of. Each macro that is tested removes one safeguard.
 */

mtype = { member, fenced, rejoining, abandoned };

bool parcel[3];
bool votes[3];
bool up[3];
bool forgot[3];    /* it denies nothing */
bool asked[3];     /* by the keeper that is catching up */
bool may_erase[3]; /* by its own view */
bool held[2];      /* by that site's stores */
bool mark[2];      /* that site's watermark in the journal has passed the put */

byte writer, emptied = 3;
mtype standing = member; /* of the site that does not write */
bool retained;
bool lost_site;
bool store_down;   /* the writer's, which may come back from a backup */
bool had_store_down;
bool finding;
bool excused;      /* a site was lost while a keeper was catching up */
hidden byte k;

#define OTHER (1 - writer)
#define ANY_PARCEL (parcel[0] || parcel[1] || parcel[2])
#define PARCEL_AT_HAND ((up[0] && parcel[0]) || (up[1] && parcel[1]) || (up[2] && parcel[2]))
#define ALL_ANSWER ((up[0] || OTHER == 0 && standing == abandoned) && (up[1] || OTHER == 1 && standing == abandoned) && up[2])
#ifdef ERASED_IN_A_RECOVERY
#define RETAINING false
#elif defined(RETAINED_ONLY_WHILE_A_SITE_IS_AWAITED)
#define RETAINING (standing == fenced || standing == rejoining)
#else
#define RETAINING (retained || standing == fenced || standing == rejoining)
#endif
/* Once a site has been given up, the journal is collected on the writer's mark, and the parcels go with it. */
#define ERASABLE (!RETAINING && mark[writer] && (mark[OTHER] || standing == abandoned))

#ifdef VOTES_BEFORE_ITS_PARCELS
#define CAUGHT_UP(i) true
#else
#define HEARD(i, j) (i == j || asked[j] || !up[j])
#define CAUGHT_UP(i) (HEARD(i, 0) && HEARD(i, 1) && HEARD(i, 2))
#endif
#ifdef DENIES_ONCE_IT_VOTES
#define DENIES(i) (up[i] && votes[i] && !parcel[i])
#else
#define DENIES(i) (up[i] && votes[i] && !parcel[i] && !forgot[i])
#endif

inline check() {
    assert(excused || held[0] || held[1] || ANY_PARCEL);
    /* No quorum denies a parcel that was safe, unless it may have been erased. */
    assert(may_erase[0] || may_erase[1] || may_erase[2] || DENIES(0) + DENIES(1) + DENIES(2) < 2)
}

#define KEEPER(i) \
    :: d_step { up[i] && !may_erase[i] && ERASABLE; may_erase[i] = true } \
    :: d_step { up[i] && may_erase[i] && parcel[i]; parcel[i] = false; check(); skip } \
    :: d_step { emptied == 3 && !lost_site; emptied = i; parcel[i] = false; votes[i] = false; forgot[i] = true } \
    :: d_step { emptied < 3 && emptied != i && up[i] && up[emptied] && !asked[i]; \
                asked[i] = true; parcel[emptied] = parcel[emptied] || parcel[i]; forgot[emptied] = !parcel[emptied] } \
    :: d_step { up[i] && !votes[i] && CAUGHT_UP(i); votes[i] = true; check(); skip }

/* A site is destroyed with its keeper, which votes again only as part of a rebuilt site. */
inline lose(i) {
    excused = excused || !(votes[0] && votes[1] && votes[2]);
    lost_site = true; up[i] = false; held[i] = false; parcel[i] = false; forgot[i] = true; check()
}

active proctype deployment() {
    atomic {
        for (k : 0 .. 2) { votes[k] = true; up[k] = true }
        held[0] = true; parcel[0] = true;
        if :: parcel[1] = true :: parcel[2] = true fi
    }
end:
    do
    KEEPER(0) KEEPER(1) KEEPER(2)
    :: d_step { up[0] && held[0] && !(store_down && writer == 0); mark[0] = true }
    :: d_step { up[1] && held[1] && !(store_down && writer == 1); mark[1] = true }
    :: d_step { up[1] && standing == member && !lost_site; held[1] = true }
    :: d_step { !lost_site; lose(0); skip }
    :: d_step { !lost_site; lose(1); skip }
    /* The witness may be away from just before a failover. */
    :: d_step { !up[0] && writer == 0; up[2] = false }
    :: d_step { !up[2]; up[2] = true }
    :: d_step {
        !up[0] && writer == 0; writer = 1; standing = fenced; retained = true;
        held[1] = held[1] || PARCEL_AT_HAND; finding = !held[1]; mark[1] = true
    }
    :: d_step { standing == fenced; standing = rejoining; up[OTHER] = true }
    :: d_step { standing == rejoining; standing = member; mark[OTHER] = true; held[OTHER] = held[writer] }
    :: d_step { !up[OTHER] && standing != abandoned; standing = abandoned; retained = true }
    /* The writer's store dies before the give-up, and is restored to before a put that the standby never had. */
    :: d_step { !up[1] && !mark[1] && standing == member && !had_store_down; store_down = true; had_store_down = true }
    :: d_step { store_down; store_down = false; held[0] = false; mark[0] = false; check(); skip }
    :: d_step { lost_site && up[writer] && !store_down && PARCEL_AT_HAND; held[writer] = true; finding = false }
    /* The repair ends. */
    :: d_step {
        retained && (standing == member || standing == abandoned) &&
#ifndef ENDED_BEFORE_THE_STORES_ANSWER
        !store_down &&
#endif
#ifdef ENDED_WITH_A_KEEPER_SILENT
        (held[writer] || !PARCEL_AT_HAND);
#else
        (held[writer] || (ALL_ANSWER && !PARCEL_AT_HAND));
#endif
        retained = false
    }
    od
}
