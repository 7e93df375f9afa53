/*
 * Seats: replacing the standby or the witness while the site runs. protocol/seats.py and scribe/seating.py follow it.
 *
 * There are three seats, and a quorum is two of them. A seat changes hands in two entries. The first shares it between
 * two places, and it then counts only when both hold a thing. The second leaves it to one of them.
 *
 * As in epochs.pml, any step may wait for ever, so every cut, crash and delay is covered. A place that has lost its seat
 * goes on running on its old state. Every safe entry counts as an acknowledged write.
 * Each macro that is tested with #ifdef removes one safeguard, except these, which choose what is searched:
 *   WITNESS  the witness is replaced, and not the standby
 *   BOTH     either may be
 *   PUT      a carried put may come at any point, and its parcel is followed
 *   DELETE   a delete may come at any point, and a reader holds leases
 *
 *   spin -DPUT -DTERMS=2 -a seats.pml && gcc -O2 -w -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -n -w26
 *
 * These searches end with no error. PUT and DELETE with three terms, and BOTH with three, have not been searched to the end.
 *   (no macro)                          6,596,317 states
 *   WITNESS                            11,052,410
 *   BOTH TERMS=2 CHANGES=4              9,992,704
 *   PUT TERMS=2                         2,011,904
 *   PUT TERMS=2 WITNESS                 2,652,479
 *   DELETE TERMS=2                     13,118,635
 *   DELETE TERMS=2 CHANGES=2 WITNESS    5,200,034
 *
 * Each of these gives a counterexample.
 *   ONE_ENTRY CHANGES=1 TERMS=2                            One entry swaps the places, and the new seats make it safe.
 *   OLD_VOTERS_FIRST CHANGES=1                             The same, but a quorum of the old seats gets it first.
 *   ANY_TWO_PLACES CHANGES=2 TERMS=2                       Any two of four places are a quorum.
 *   ELECTED_BY_ITS_OWN_SEATS CHANGES=2 TERMS=2             An election ignores newer seats in its promises.
 *   HANDED_OVER_BEFORE_SHARING_IS_SAFE CHANGES=2 TERMS=2   The second entry does not wait for the first.
 *   CHANGE_BEFORE_OPENING_IS_SAFE                          A new scribe changes a seat at once.
 *   ANY_SCRIBE_GIVES_BACK_AT_ONCE                          It gives back a seat that an earlier scribe handed over.
 *   GUEST_MAY_OPEN PUT TERMS=2                             A failover goes to a site that is no member.
 *   HANDED_OVER_BEFORE_MARKS PUT TERMS=2                   A put's only parcel outside the writer leaves with its place.
 *   PARCELS_KEPT_FOR_MEMBERS_ONLY PUT TERMS=2              A shared seat's newcomer lacks a put whose parcel is erased.
 *   CHANGE_BEFORE_READERS_KNOW DELETE TERMS=2 CHANGES=2    A reader still counts its leases by the old seats.
 *   CLEARED_BY_EARLIER_SEATS DELETE TERMS=2 CHANGES=2      A guard counts by seats that are older than its delete.
 */

#ifndef TERMS
#define TERMS 3 /* the first, and later attempts to open one: 2 or 3 */
#endif
#ifndef CHANGES
#define CHANGES 3 /* entries that change a seat: up to 4 */
#endif

#define EAST 0
#define WEST 1
#define OLD_WITNESS 2
#define NORTH 3
#define NEW_WITNESS 4
#define BIT(n) (1 << (n))
#define IN(n, set) (((set) >> (n)) & 1)

#if defined(BOTH)
#define PLACES 31
#elif defined(WITNESS)
#define PLACES 23
#else
#define PLACES 15
#endif

/* Seats are a set of places, and two bits that say whose the second and third seats are while they are shared. */
#define FIRST 7
#define SECOND_SEAT (BIT(WEST) | BIT(NORTH))
#define THIRD_SEAT (BIT(OLD_WITNESS) | BIT(NEW_WITNESS))
#define SITES (BIT(EAST) | SECOND_SEAT)
#define NORTHS 32
#define NEW_WITNESSES 64
#define MEMBER(s) ((s) & NORTHS -> NORTH : WEST)
#define WITNESS_OF(s) ((s) & NEW_WITNESSES -> NEW_WITNESS : OLD_WITNESS)
#define SHARED(s, seat) (((s) & (seat)) == (seat))
#define HOLDS(s, seat, set) (((s) & (seat) & ~(set)) == 0)

#ifdef ANY_TWO_PLACES /* What protocol/quorum.py would make of four voters. */
#define COUNT(set) (IN(0, set) + IN(1, set) + IN(2, set) + IN(3, set) + IN(4, set))
#define QUORUM(s, set) (COUNT((s) & (set)) >= 2)
#else
#define QUORUM(s, set) (IN(EAST, set) + HOLDS(s, SECOND_SEAT, set) + HOLDS(s, THIRD_SEAT, set) >= 2)
#endif

/* An entry is a term and a position. Terms are numbered in the order of their epochs, so entries sort as versions do. */
#define ENTRY(term, position) (6 * (term) + (position))
#define TERM(entry) ((entry) / 6)
#define NEWER(a, b) ((a) > (b) -> (a) : (b))
#define NONE 30

mtype = { electing, open, yielded };

/* Each entry carries the seats, which count from the moment that it is made. */
byte seats[6 * TERMS];
int chain[6 * TERMS];
byte changes;

/* Terms. */
mtype phase[TERMS] = electing;
byte site[TERMS], epoch[TERMS];
byte last[TERMS];    /* while electing, the newest entry that a promise has shown */
byte safe[TERMS] = NONE;
byte seated[TERMS];  /* its opening, or its latest change */
byte backers[TERMS]; /* the keepers that promised it, or that hold its last entry */
#ifdef OLD_VOTERS_FIRST
byte earlier[TERMS]; /* the seats that have yet to hold its change */
#endif

/* Keepers. */
byte promised[5] = 1, tip[5];

/* The put or the delete. */
byte write = NONE, parcels, stored;
bool carried, deleted;

/* The reader counts its leases by the seats of the newest entry that a grant has shown it. */
byte seen, leases;

#define NOW seats[last[t]]
#define STANDBY (site[t] == EAST -> MEMBER(NOW) : EAST)
#define IS_SAFE(e) (safe[t] != NONE && IN(e, chain[safe[t]]))
#define CLEARS(k, e) ((IN(e, chain[tip[k]]) && (!IN(k, leases) || seen >= (e))) << (k))
#define CLEARED(e) (CLEARS(0, e) | CLEARS(1, e) | CLEARS(2, e) | CLEARS(3, e) | CLEARS(4, e))

/* The new entry has the seats s. */
inline append() {
  u = (phase[t] == electing -> ENTRY(t, 0) : last[t] + 1);
  seats[u] = s; chain[u] = chain[last[t]] | BIT(u); last[t] = u; backers[t] = 0
}

/* An opening never changes the seats. */
inline open_term() { site[t] = k; s = NOW; append(); phase[t] = open; seated[t] = last[t] }

#ifdef ELECTED_BY_ITS_OWN_SEATS /* By what its own keeper says, as a configuration file might. */
#define ELECTED QUORUM(seats[tip[k]], backers[t])
#else
#define ELECTED QUORUM(NOW, backers[t])
#endif

#ifdef GUEST_MAY_OPEN
#define IS_MEMBER IN(k, SITES)
#else
#define IS_MEMBER (k == EAST || k == MEMBER(NOW))
#endif

#if defined(HANDED_OVER_BEFORE_SHARING_IS_SAFE)
#define SETTLED (safe[t] != NONE)
#elif defined(CHANGE_BEFORE_OPENING_IS_SAFE)
#define SETTLED (IS_SAFE(seated[t]) || seated[t] == ENTRY(t, 0))
#else
#define SETTLED IS_SAFE(seated[t])
#endif

#if defined(DELETE) && !defined(CHANGE_BEFORE_READERS_KNOW)
#define READERS_KNOW QUORUM(NOW, CLEARED(seated[t]))
#else
#define READERS_KNOW true
#endif

#ifdef ANY_SCRIBE_GIVES_BACK_AT_ONCE
#define SHARED_IT true
#else
#define SHARED_IT (seated[t] != ENTRY(t, 0))
#endif

#define MAY_CHANGE (phase[t] == open && changes < CHANGES && SETTLED && READERS_KNOW)
#define UNSHARED (!SHARED(NOW, SECOND_SEAT) && !SHARED(NOW, THIRD_SEAT))

inline change() {
#ifdef OLD_VOTERS_FIRST
  earlier[t] = NOW;
#endif
  append(); seated[t] = last[t]; changes++
}

/* The standby that is to be, k, has verified every write from before the seat was shared. Late is the worst case. */
inline await_marks() {
#ifndef HANDED_OVER_BEFORE_MARKS
  stored = stored | (IN(write, chain[seated[t]]) << k)
#else
  skip
#endif
}

inline change_steps() {
  if
#if defined(ONE_ENTRY) || defined(OLD_VOTERS_FIRST) /* The second is how scribe/election.py adds a witness. */
  :: IN(NORTH, PLACES) && site[t] == EAST -> s = NOW ^ SECOND_SEAT ^ NORTHS; change()
  :: IN(NEW_WITNESS, PLACES) -> s = NOW ^ THIRD_SEAT ^ NEW_WITNESSES; change()
#else
  /* Sharing a seat. */
  :: UNSHARED && IN(NORTH, PLACES) && site[t] == EAST -> s = NOW | SECOND_SEAT; change()
  :: UNSHARED && IN(NEW_WITNESS, PLACES) -> s = NOW | THIRD_SEAT; change()
  /* Handing it over. */
  :: SHARED(NOW, SECOND_SEAT) && site[t] == EAST ->
       k = MEMBER(NOW ^ NORTHS); await_marks(); s = NOW ^ BIT(MEMBER(NOW)) ^ NORTHS; change()
  :: SHARED(NOW, THIRD_SEAT) -> k = STANDBY; await_marks(); s = NOW ^ BIT(WITNESS_OF(NOW)) ^ NEW_WITNESSES; change()
  /* Calling that off. */
  :: SHARED(NOW, SECOND_SEAT) -> s = NOW ^ BIT(MEMBER(NOW ^ NORTHS)); change()
  :: SHARED(NOW, THIRD_SEAT) -> s = NOW ^ BIT(WITNESS_OF(NOW ^ NEW_WITNESSES)); change()
#endif
  :: else
  fi
}

#ifdef OLD_VOTERS_FIRST
#define MAY_SEND (!earlier[t] || IN(k, earlier[t]))
#define COUNTS (!earlier[t])
#define COUNTED (NOW | earlier[t])
#else
#define MAY_SEND true
#define COUNTS true
#define COUNTED NOW
#endif

/* An append, with any pull that it needs. Only a place with a seat is sent parcels, and a pull brings none. */
inline take() {
  promised[k] = epoch[t]; tip[k] = last[t]; backers[t] = backers[t] | (BIT(k) & COUNTED);
#ifdef OLD_VOTERS_FIRST
  earlier[t] = (QUORUM(earlier[t], backers[t]) -> 0 : earlier[t]);
#endif
#ifdef PUT
  if
  :: TERM(write) == t && !carried -> parcels = parcels | (BIT(k) & NOW); carried = QUORUM(NOW, parcels)
  :: else
  fi;
#endif
  if
  :: safe[t] == last[t] || (COUNTS && QUORUM(NOW, backers[t])) -> safe[t] = last[t]; backers[t] = 0
  :: else
  fi
}

inline any_place() {
  if
  :: k = EAST
  :: k = WEST
  :: k = OLD_WITNESS
  :: IN(NORTH, PLACES) -> k = NORTH
  :: IN(NEW_WITNESS, PLACES) -> k = NEW_WITNESS
  fi
}

#ifdef PARCELS_KEPT_FOR_MEMBERS_ONLY
#define AWAITED(s) (BIT(EAST) | BIT(MEMBER(s)))
#else
#define AWAITED(s) ((s) & SITES)
#endif

inline term_steps() {
  if
  :: phase[t] == electing -> any_place();
       if
       :: epoch[t] >= promised[k] + 2 ->
            promised[k] = epoch[t]; backers[t] = backers[t] | BIT(k); last[t] = NEWER(tip[k], last[t])
       /* A takeover or a failover, at site k. It takes the put from any parcel that its backers have. */
       :: ELECTED && IS_MEMBER ->
            stored = stored | ((IN(write, chain[last[t]]) && (parcels & backers[t]) != 0) << k); open_term()
       :: else
       fi

  :: phase[t] != electing -> any_place();
       if
       :: epoch[t] >= promised[k] && MAY_SEND -> take()
       :: else
       fi

  :: MAY_CHANGE -> change_steps()

  /* The scribe that has shared a seat may give it back, though the sharing is neither safe nor known. */
  :: phase[t] == open && changes < CHANGES && SHARED_IT && !UNSHARED ->
       s = (SHARED(NOW, SECOND_SEAT) -> NOW ^ BIT(MEMBER(NOW ^ NORTHS)) : NOW ^ BIT(WITNESS_OF(NOW ^ NEW_WITNESSES)));
       change()

  /* A switch: the other member drains, and opens the next epoch with no promises. */
  :: phase[t] == open && safe[t] != NONE && t + 1 < TERMS && phase[t + 1] == electing && !backers[t + 1] ->
       phase[t] = yielded; k = STANDBY; t++; epoch[t] = epoch[t - 1] + 1; last[t] = last[t - 1];
       stored = stored | (IN(write, chain[last[t]]) << k); open_term()

#if defined(PUT) || defined(DELETE)
  :: phase[t] == open && safe[t] != NONE && write == NONE -> s = NOW; append(); write = last[t]; stored = BIT(site[t])
#endif
  /* Parcels are erased once a safe state shows that the sites have the put. */
  :: carried && parcels && IS_SAFE(write) -> stored = stored | AWAITED(seats[safe[t]]); parcels = 0
  fi
}

inline reader_steps() {
  any_place();
  if
  /* A reader that has heard of the delete can break nothing, so the search leaves those grants out. */
  :: IN(write, chain[NEWER(tip[k], seen)]) -> skip
  :: !IN(write, chain[NEWER(tip[k], seen)]) -> leases = leases | BIT(k); seen = NEWER(tip[k], seen)
  :: IN(k, leases) -> leases = leases & ~BIT(k)
  /* The delete's guard counts the keepers that have cleared it by the seats in one of their replies. */
  :: write != NONE && !deleted -> t = TERM(write);
#ifdef CLEARED_BY_EARLIER_SEATS
       deleted = IS_SAFE(write) && QUORUM(FIRST, CLEARED(write))
#else
       deleted = IS_SAFE(write) && IN(write, chain[tip[k]]) && QUORUM(seats[tip[k]], CLEARED(write))
#endif
  fi
}

/* To hold a lease is the worst case, so the reader has one from each keeper that has nothing new to tell it. */
inline renew() {
#ifdef DELETE
  for (k : 0 .. 4) { leases = leases | ((tip[k] <= seen) << k) }
#else
  skip
#endif
}

inline check() {
  for (t : 1 .. TERMS - 1) {
    if
    :: safe[t] != NONE ->
         /* At most one term can write in an epoch, and it has every safe entry of the earlier ones. */
         for (u : 0 .. t - 1) { assert(safe[u] == NONE || (epoch[u] < epoch[t] && IN(safe[u], chain[safe[t]]))) }
         /* Its site has the data of a carried put that was acknowledged. */
         assert(!(carried && TERM(write) < t) || (IN(write, chain[safe[t]]) && IN(site[t], stored)))
    :: else
    fi
  }
  /* Once the delete is acknowledged, a reader that has a lease knows of it, wherever that reader is. */
  assert(!(deleted && QUORUM(seats[seen], leases)) || IN(write, chain[seen]))
}

#ifdef PUT
#define FOLLOWED SITES
#else
#define FOLLOWED 0 /* What the sites have stored matters only to a put. */
#endif

active proctype world() {
  byte t, u, k, s;
  atomic {
    phase[0] = open; epoch[0] = 1; safe[0] = 0; seats[0] = FIRST; chain[0] = 1; epoch[1] = 5;
#if TERMS > 2
    if :: epoch[2] = 5 :: epoch[2] = 9 fi /* Two scribes may ask for the same number. */
#endif
  }
  do
  :: atomic {
       if
       :: t = 0; do :: t < TERMS - 1 -> t++ :: break od; term_steps()
#ifdef DELETE
       :: reader_steps()
#endif
       fi;
       d_step { renew(); check(); t = 0; u = 0; k = 0; s = 0; stored = stored & FOLLOWED }
     }
  od
}
