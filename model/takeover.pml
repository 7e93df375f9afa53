/* One shard's two database nodes under Patroni, with the rules of deploy/patroni_takeover.py.
 *
 * A log is a set of commits. There is no clock and no leader key: either node may suspect the other at any moment, so
 * only the compare-and-set on Patroni's /sync key decides. Each node acts on a view of that key that may be stale.
 *
 * One disk may go back, once, to any earlier state, the empty one included. If /sync then names that node alone, it
 * had the only sure copy, and what it loses is excused.
 */

#ifdef LARGE
#define COMMITS 3
#define VERSIONS 6
#define RESTARTS 3
#else
#define COMMITS 2
#define VERSIONS 5
#define RESTARTS 2
#endif

#define peer (1 - me)
#define holds(n, commits) ((log[n] & (commits)) == (commits))
#define bits(x) ((x & 1) + (x >> 1 & 1) + (x >> 2 & 1))
#define position(n) (timeline[n] * 4 + bits(log[n]))

/* The /sync key, and each node's view of it. */
byte version = 1, leader = 0;
bool paired = true;
byte seen_version[2] = 1, seen_leader[2];
bool seen_paired[2] = true;

/* The disks, and one snapshot of one of them. */
byte log[2], timeline[2];
byte old_log, old_timeline, old_node = 2;
bool restored;

/* What a restart clears. */
bool primary[2], waits[2], caught_up[2], chosen[2], may_release[2], compared[2];
byte pending[2];

byte written, acknowledged, restarts;

/* The timeline that readers have been told of. They refuse the answers of an earlier one. */
byte announced;

inline look() {
    seen_version[me] = version; seen_leader[me] = leader; seen_paired[me] = paired; compared[me] = false
}

inline set_key(with_peer) {
    version++; leader = me; paired = with_peer; may_release[me] = false
}

#ifdef NO_ARBITER
#define may_set (version < VERSIONS)
#else
#define may_set (version < VERSIONS && seen_version[me] == version)
#endif

#ifdef DEPOSED_PRIMARY_TAKES_KEY_BACK
#define leads primary[me]
#else
#define leads (primary[me] && seen_leader[me] == me)
#endif

#if defined(RESTARTED_REPLICA_TRUSTED)
#define has_every_commit (seen_leader[me] == peer && seen_paired[me])
#elif defined(DROPPED_REPLICA_PROMOTED)
#define has_every_commit caught_up[me]
#else
#define has_every_commit (caught_up[me] && (seen_paired[me] || seen_leader[me] == me))
#endif

#ifdef RESTARTED_PRIMARY_TRUSTED
#define only_copy (seen_leader[me] == me)
#else
#define only_copy (seen_leader[me] == me && !seen_paired[me])
#endif

proctype node(bit me) {
end:
    do
    :: d_step { seen_version[me] != version -> look() }

    /* Commits. A new primary takes none until readers have heard of it. */
    :: d_step { primary[me] && announced < timeline[me] -> announced = timeline[me] }
    :: d_step {
#ifndef READERS_NOT_TOLD
        announced >= timeline[me] &&
#endif
        primary[me] && !pending[me] && written < COMMITS ->
        pending[me] = 1 << written; log[me] = log[me] | pending[me]; written++ }
    :: d_step { pending[me] && (!waits[me] || holds(peer, pending[me])) ->
        acknowledged = acknowledged | pending[me]; pending[me] = 0 }
    :: d_step { primary[me] && timeline[me] >= announced -> assert(holds(me, acknowledged)) }

    /* The replica streams, after a rewind or a new copy if it has diverged. */
    :: d_step { !primary[me] && primary[peer] && seen_leader[me] == peer ->
        log[me] = log[peer]; timeline[me] = timeline[peer]; caught_up[me] = true }

    /* The primary takes a replica: it first waits for it, and names it once it has caught up. */
    :: d_step { leads && !waits[me] -> waits[me] = true; may_release[me] = false }
    :: d_step {
#ifndef NAMED_BEFORE_CAUGHT_UP
        holds(peer, log[me]) && timeline[peer] == timeline[me] &&
#endif
        leads && waits[me] && !seen_paired[me] && may_set -> set_key(true) }

    /* It drops one in the opposite order. */
    :: d_step { leads && waits[me] && may_set -> set_key(false); may_release[me] = true }
    :: d_step { may_release[me] -> waits[me] = false; may_release[me] = false }
#ifdef RELEASE_ON_A_STALE_VIEW
    :: d_step { leads && !seen_paired[me] -> waits[me] = false }
#endif

    /* A node with no evidence of its own compares logs with a peer that is not about to be promoted. */
    :: d_step {
#ifndef COMPARED_WITH_A_CHOSEN_PEER
        !chosen[peer] &&
#endif
        !primary[me] && !primary[peer] && position(me) >= position(peer) -> compared[me] = true }
    :: d_step { !primary[me] && !chosen[me] && (has_every_commit || only_copy || compared[me]) && may_set ->
        set_key(false); look(); chosen[me] = true }
    :: d_step { chosen[me] ->
        chosen[me] = false; caught_up[me] = false; primary[me] = true; timeline[me] = seen_version[me] }

    /* Faults. A demotion is a restart too. */
    :: d_step { old_node == 2 -> old_node = me; old_log = log[me]; old_timeline = timeline[me] }
    :: atomic { restarts < RESTARTS ->
        restarts++;
        primary[me] = false; waits[me] = false; caught_up[me] = false; chosen[me] = false;
        may_release[me] = false; compared[me] = false; pending[me] = 0;
        if
        :: skip
        :: old_node == me && !restored ->
            restored = true; log[me] = old_log; timeline[me] = old_timeline;
            if
            :: leader == me && !paired -> acknowledged = acknowledged & log[me]
            :: else
            fi
        fi }
    od
}

init {
    atomic { primary[0] = true; waits[0] = true; run node(0); run node(1) }
}
