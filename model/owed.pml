/* A switch that opens writes while bodies are owed, with the rules of protocol/owed.py, and its way back.
 *
 * Each site makes one write while it is the writer. The old site may be lost for good at any moment, or the new site's
 * body store may die, and the controller may be replaced. A later switch may take the writes back before this one has
 * ended. drain.pml has the restores of a body store.
 *
 *   - A site that writes has every row, and can get every body though the other site is lost.
 *   - When the switch is done, the new site's store holds every body.
 *   - A body that is only owed is never listed as damage.
 *   - A switch that must go back can.
 */

#define OLD 0
#define NEW 1
#define other(site) (1 - (site))

mtype = { BARE, SENT, CARRIED, WRITING, FENCED, OPEN, RETURNING, OVERTAKEN, DONE, ABORTED, UNKNOWN };

/* Write n is site n's. */
typedef Site { bool row[2], body[2], mark[2] };
Site site[2];
bool made[2], parcel[2]; /* A parcel here is a safe one, which outlives any one place. */
mtype carriage[2];

mtype step = WRITING;
bit writer = OLD;
bool old_is_lost, store_is_dead, knows_of_debt = true;

#define is_up(s) (s == NEW || !old_is_lost)
#define has_store(s) (s == NEW -> !store_is_dead : !old_is_lost)

#ifdef BARE_BODY_OWED
#define may_owe(n) (carriage[n] != SENT)
#elif defined(OWED_BEFORE_ITS_PARCEL_IS_SAFE)
#define may_owe(n) (carriage[n] != BARE)
#else
#define may_owe(n) (carriage[n] == CARRIED)
#endif

#ifdef ROW_OWED
#define is_drained(s, n) (!made[n] || may_owe(n) || (site[s].row[n] && site[s].body[n]))
#else
#define is_drained(s, n) (!made[n] || (site[s].row[n] && (site[s].body[n] || may_owe(n))))
#endif

#define is_whole_enough(s, n) (!made[n] || (site[s].row[n] && (site[s].body[n] || parcel[n])))
#define can_copy(s, n) (made[n] && has_store(s) && (parcel[n] || (site[other(s)].body[n] && has_store(other(s)))))

#ifdef WRITER_VOUCHES_FOR_EARLIER_EPOCHS
#define may_pass(s, n) (site[s].body[n] || writer == s)
#else
#define may_pass(s, n) site[s].body[n]
#endif

#ifdef ERASED_ONCE_SETTLED
#define may_erase(n) (site[OLD].row[n] && site[NEW].row[n])
#else
#define may_erase(n) (site[OLD].mark[n] && site[NEW].mark[n])
#endif

#ifdef DONE_AT_THE_OPENING
#define is_paid true
#else
#define is_paid (!knows_of_debt || !made[OLD] || (site[NEW].body[OLD] && !store_is_dead))
#endif

#ifdef DONE_ONCE_OVERTAKEN
#define may_end (is_paid || step == OVERTAKEN)
#else
#define may_end is_paid
#endif

#ifdef WAY_BACK_AWAITS_THE_DEBT
#define may_yield (!made[OLD] || site[NEW].mark[OLD])
#else
#define may_yield true
#endif

#define COPYING(s, n) \
    :: d_step { made[n] && is_up(s) && !site[s].row[n] && (parcel[n] || is_up(n)) -> site[s].row[n] = true } \
    :: d_step { !site[s].body[n] && can_copy(s, n) -> site[s].body[n] = true } \
    :: d_step { made[n] && has_store(s) && !site[s].mark[n] && may_pass(s, n) -> site[s].mark[n] = true }

inline put(n) {
    made[n] = true; site[n].row[n] = true; site[n].body[n] = true;
    if
    :: carriage[n] = BARE
    :: carriage[n] = SENT
    :: carriage[n] = CARRIED; parcel[n] = true
    fi
}

active proctype sites() {
end:
    do
    :: atomic { step == WRITING && !made[OLD] && !old_is_lost -> put(OLD) }
    :: atomic { step == OPEN && !made[NEW] && !store_is_dead -> put(NEW) }
    COPYING(OLD, 0) COPYING(OLD, 1) COPYING(NEW, 0) COPYING(NEW, 1)
    :: d_step { parcel[0] && may_erase(0) -> parcel[0] = false }
    :: d_step { parcel[1] && may_erase(1) -> parcel[1] = false }

    :: d_step { !old_is_lost && !store_is_dead -> old_is_lost = true }
    :: d_step { !old_is_lost && !store_is_dead -> store_is_dead = true }
#ifdef SUCCESSOR_FORGETS_THE_DEBT
    :: d_step { step == OPEN && knows_of_debt -> knows_of_debt = false }
#endif

    :: d_step { step == WRITING && !old_is_lost -> step = FENCED }
    :: d_step { step == FENCED && is_drained(NEW, OLD) -> step = OPEN; writer = NEW }
    :: d_step { (step == OPEN || step == OVERTAKEN) && may_end -> step = DONE; assert(!made[OLD] || site[NEW].body[OLD]) }
    :: d_step { step == OPEN && !old_is_lost && may_yield -> step = RETURNING }
    :: d_step { step == RETURNING && !old_is_lost && is_drained(OLD, NEW) -> step = ABORTED; writer = OLD }
    :: d_step { step == RETURNING && !old_is_lost && is_drained(OLD, NEW) -> step = OVERTAKEN; writer = OLD }
    :: d_step { step == OVERTAKEN && !is_paid -> step = UNKNOWN }
    od
}

/* What a reader of the new writer has the auditor do about a body that it has missed. */
#ifdef OWED_BODY_IS_DAMAGE
#define is_listed true
#else
#define is_listed site[NEW].mark[OLD]
#endif

/* Only a bare body that is nowhere but in the dead store can hold up the way back, as it would any switch. */
#define can_go_back (may_yield && (!made[NEW] || site[OLD].body[NEW] || parcel[NEW] || carriage[NEW] != CARRIED))

active proctype watch() {
end:
    do
    :: d_step { !(is_whole_enough(writer, OLD) && is_whole_enough(writer, NEW)) -> assert(false) }
    :: d_step { writer == NEW && made[OLD] && !site[NEW].body[OLD] && is_listed -> assert(false) }
    :: d_step { step == OPEN && store_is_dead && !can_go_back -> assert(false) }
    od
}
