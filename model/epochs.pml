/*
 * Epochs: promises, takeover, the handoff and its abort, failover, and going on alone.
 * It follows journal/keeper.py, protocol/quorum.py and scribe/.
 *
 * Each option of the loop is one atomic step, and any step may wait for ever, so every cut, crash and delay is covered.
 * Each term has one write, and a set of writes is a bit mask. Each macro that is tested with #ifdef removes one
 * safeguard, except these three, which add faults:
 *   WIPE   a keeper loses its disk, once
 *   ALONE  two places stop, and the operator tells the site that is left to go on without them
 *   SNAPSHOT  every scribe but the first ends, and a keeper comes back on an old disk, once
 * ALONE_AT=N narrows the search to the runs in which attempt N is such an order, so that it can be split into parts.
 */

#ifndef TERMS
#define TERMS 3 /* the first, and later attempts to open one: 3 or 4 */
#endif

#ifdef ALONE_AT
#define MAY_BEGIN (terms < TERMS && terms != ALONE_AT)
#else
#define MAY_BEGIN (terms < TERMS)
#endif

#define EAST 0
#define WEST 1
#define BIT(n) (1 << (n))
#define IN(n, set) (((set) >> (n)) & 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define TWO_PLACES(set) (IN(0, set) + IN(1, set) + IN(2, set) >= 2)
#define QUORUM(term, set) (alone[term] -> IN(site[term], set) : TWO_PLACES(set))

/* A term's entries, in order. */
#define OPENING 1
#define INTENT 2
#define FINAL 3

/* An entry is a term and a position. Entries are ordered as versions are. */
#define ENTRY(term, position) (4 * (term) + (position))
#define TERM(entry) ((entry) / 4)
#define POSITION(entry) ((entry) % 4)
#define VERSION(entry) (4 * epoch[TERM(entry)] + POSITION(entry))
#define NEWER(a, b) (VERSION(a) > VERSION(b) -> (a) : (b))
#define CHAIN(entry) (past[TERM(entry)] | (POSITION(entry) >= INTENT -> BIT(TERM(entry)) : 0))

#ifdef HANDOFF_NUMBER_NOT_RESERVED
#define NEXT_EPOCH(seen) ((seen) + 1)
#else
#define NEXT_EPOCH(seen) ((seen) + 2)
#endif
/* A site that has been stopped counts further than one that has not, and two places count furthest. */
#define BLIND_EPOCH(seen, at, strides) ((((seen) + 10) / 20 + (strides)) * 20 + 10 * (at) + 2)

mtype = { electing, open, over };

/* Terms. */
byte terms = 1;
mtype phase[TERMS];
byte site[TERMS], epoch[TERMS];
byte base[TERMS];    /* the entry that it builds on; while electing, the newest that a promise has shown */
byte past[TERMS];    /* the writes in the chain up to `base` */
byte length[TERMS];  /* its last entry */
byte safe[TERMS];    /* its last safe entry */
byte backers[TERMS]; /* the keepers that promised it, or that hold its last entry */
bool heeded[TERMS];  /* one of the promises came from an attentive keeper */
bool unsure[TERMS];  /* one of the promises came from a keeper that nobody has vouched for */
bool blind[TERMS];   /* its epoch is a blind one */
bool alone[TERMS];   /* its site is the only voter */
bool promoting[TERMS]; /* it follows a failover, and owes the report */
bool doubtful[TERMS]; /* it has declared the epochs between `base` and its own unknown */
byte lineage[TERMS]; /* itself and the terms that it builds on */
byte inherited;      /* the terms whose heir has opened its epoch, or has ended */

/* Keepers: east, west and the witness. */
byte promised[3] = 1;
byte tip[3] = ENTRY(0, OPENING);
byte attentive = 7;
bool wiped;
byte unvouched;

/* Writes. */
byte acknowledged, blocked, reported;
byte stored[2];

inline begin(at, number) { t = terms; terms++; site[t] = at; epoch[t] = number }

/* What no later step reads is cleared, so that states which differ only in that count as one. */
inline end_all() {
  for (t : 0 .. TERMS - 1) {
    phase[t] = (t < terms -> over : phase[t]); backers[t] = 0; heeded[t] = false; unsure[t] = false; blind[t] = false
  }
  inherited = BIT(terms) - 1
}

inline build_on(entry) {
  base[t] = entry; past[t] = CHAIN(base[t]); lineage[t] = lineage[TERM(base[t])] | BIT(t);
  phase[t] = open; length[t] = OPENING; backers[t] = 0; heeded[t] = false; unsure[t] = false; blind[t] = false
}

/* The epoch's number comes from an earlier look at some keepers, which may be out of date in any way. */
inline stand(at, k) {
  if
  :: begin(at, NEXT_EPOCH(promised[k]))
#ifdef ALONE
  :: begin(at, BLIND_EPOCH(promised[k], at, 3)); blind[t] = true
#endif
  fi;
  phase[t] = electing
}

#ifdef PROMISED_TWICE
#define MAY_PROMISE(k) (epoch[t] >= promised[k])
#else
#define MAY_PROMISE(k) (epoch[t] >= NEXT_EPOCH(promised[k]))
#endif

#ifdef NO_SEAL
#define ACCEPTS(k) (VERSION(tip[k]) < 4 * epoch[t] + 4)
#else
#define ACCEPTS(k) (epoch[t] >= promised[k])
#endif

#ifdef COMMIT_BEFORE_SAFE
#define MAY_COMMIT (length[t] >= INTENT)
#else
#define MAY_COMMIT (safe[t] >= INTENT)
#endif

#define PARENT TERM(base[t])
#define MOVES (site[PARENT] != site[t])
#define BOTH_SITES (IN(EAST, backers[t]) && IN(WEST, backers[t]))
/* The silent site may have gone on alone, and none of the promises would show it. */
#ifdef STANDBY_NEVER_ALONE
#define UNWATCHED (!heeded[t] && !IN(site[PARENT], backers[t]))
#else
#define UNWATCHED (!heeded[t] && !BOTH_SITES)
#endif
/* Some keeper has promised a blind epoch, in which a site may be writing alone. */
#define LEAPS (epoch[t] / 10 > epoch[PARENT] / 10 && !BOTH_SITES)
/* A keeper may have forgotten an entry that only the silent place holds. */
#ifdef RESTARTED_KEEPER_TRUSTED
#define FORGETFUL false
#elif defined(BOTH_SITES_VOUCH)
#define FORGETFUL (unsure[t] && !BOTH_SITES)
#else
#define FORGETFUL (unsure[t] && backers[t] != 7)
#endif
#define IN_DOUBT (UNWATCHED || LEAPS || FORGETFUL)

#ifdef ONE_PROMISE_IS_ENOUGH
#define ELECTED (backers[t] != 0)
#else
#define ELECTED (QUORUM(PARENT, backers[t]) && (heeded[t] || TWO_PLACES(backers[t])))
#endif

#ifdef VOTERS_CHANGE_UNANNOUNCED
#define OLD_VOTERS_KNOW(k) true
#else
#define OLD_VOTERS_KNOW(k) (!alone[PARENT] || k == site[PARENT] || IN(site[PARENT], backers[t]) || safe[t])
#endif

/* A disk that may be old takes entries only on the operator's word, until its peers have made up for it. */
#ifdef OLD_DISK_TAKES_ENTRIES
#define COUNTS(k) true
#else
#define COUNTS(k) (!IN(k, unvouched) || doubtful[t])
#endif

/* The promise and the reading of the keeper's tip are one step. */
inline promise(k) {
  promised[k] = epoch[t]; backers[t] = backers[t] | BIT(k);
  base[t] = NEWER(tip[k], base[t]); heeded[t] = heeded[t] || IN(k, attentive);
  unsure[t] = unsure[t] || IN(k, unvouched)
}

inline keeper_steps(k) {
  if
  :: phase[t] == electing && !IN(k, backers[t]) && MAY_PROMISE(k) -> promise(k)
  :: phase[t] == open && ACCEPTS(k) && OLD_VOTERS_KNOW(k) && COUNTS(k) -> /* An append, with any pull that it needs. */
       promised[k] = MAX(promised[k], epoch[t]); tip[k] = ENTRY(t, length[t]);
       backers[t] = backers[t] | BIT(k); attentive = attentive | BIT(k); unvouched = unvouched & ~BIT(k);
       if
       :: safe[t] == length[t] || QUORUM(t, backers[t]) -> safe[t] = length[t]; backers[t] = 0
       :: else
       fi;
       /* To commit a write as soon as it may be committed is the worst case. */
       if
       :: MAY_COMMIT && !IN(t, blocked) -> acknowledged = acknowledged | BIT(t); stored[site[t]] = stored[site[t]] | BIT(t)
       :: else
       fi
  fi
}

inline term_steps() {
  if
  :: keeper_steps(0)
  :: keeper_steps(1)
  :: keeper_steps(2)

  /* A takeover or an abort: the newest epoch must be this site's own. */
#ifdef TAKEOVER_FROM_THE_OTHER_SITE
  :: phase[t] == electing && ELECTED ->
#else
  :: phase[t] == electing && ELECTED && !MOVES && !blind[t] && !IN_DOUBT ->
#endif
       promoting[t] = promoting[PARENT] && POSITION(base[t]) == OPENING;
       if
       :: alone[t] = alone[PARENT]
       :: alone[PARENT] && TWO_PLACES(backers[t]) /* The other places are voters again. */
       fi;
       build_on(base[t])

  /* A failover. With a blind epoch, it declares the epochs in between unknown. */
#ifdef FAILOVER_IN_DOUBT
  :: phase[t] == electing && ELECTED && MOVES && !blind[t] && !LEAPS ->
#elif defined(BLIND_WITHOUT_OWN_KEEPER)
  :: phase[t] == electing && ELECTED && (blind[t] || (MOVES && !IN_DOUBT)) ->
#else
  :: phase[t] == electing && ELECTED && IN(site[t], backers[t]) && (blind[t] || (MOVES && !IN_DOUBT)) ->
#endif
       doubtful[t] = blind[t]; promoting[t] = true; build_on(base[t])

  /* Writes open once the losses are declared. */
  :: phase[t] == open && length[t] == OPENING && (!promoting[t] || safe[t]) ->
       reported = reported | (promoting[t] -> past[t] & ~stored[site[t]] : 0);
       length[t] = INTENT; backers[t] = 0

  /* The old site fences its database, which settles every open intent, and writes its last entry. */
  :: phase[t] == open && length[t] == INTENT && safe[t] && !alone[t] && terms < TERMS ->
#ifndef NO_DATABASE_FENCE
       blocked = blocked | ((past[t] | BIT(t)) & ~acknowledged & ~reported);
#endif
       length[t] = FINAL; backers[t] = 0

  /* Its one heir drains, and opens the next epoch with no promises. */
  :: length[t] == FINAL && !IN(t, inherited) && MAY_BEGIN ->
       inherited = inherited | BIT(t); u = t;
       begin(1 - site[u], epoch[u] + 1); build_on(ENTRY(u, FINAL));
#ifndef NO_DRAIN
       stored[site[t]] = stored[site[t]] | (past[t] & acknowledged & ~reported)
#endif
  :: else
  fi
}

/* The operator's word is true: the other places stop, and every earlier term ends. They may start again at once. */
inline go_alone(at) {
  end_all(); attentive = attentive & BIT(at);
#ifdef ALONE_IN_THE_NEXT_EPOCH
  begin(at, NEXT_EPOCH(promised[at]));
#else
  begin(at, BLIND_EPOCH(promised[at], at, 2 - IN(at, attentive)));
#endif
  promised[at] = epoch[t]; build_on(tip[at]); doubtful[t] = true;
  alone[t] = true; promoting[t] = true
}

/* What it promised or acknowledged before no longer counts toward anything unfinished. */
inline wipe(k) {
  wiped = true;
  for (u : 0 .. TERMS - 1) { backers[u] = backers[u] & ~BIT(k) }
#ifdef EMPTY_KEEPER_VOTES
  promised[k] = 1; tip[k] = ENTRY(0, OPENING)
#else
  promised[k] = MAX(promised[(k + 1) % 3], promised[(k + 2) % 3]); tip[k] = NEWER(tip[(k + 1) % 3], tip[(k + 2) % 3])
#endif
}

/* It goes back to the first epoch, before or after that epoch's write. */
inline put_back(k) {
  wiped = true;
  u = phase[0]; end_all(); phase[0] = u;
  attentive = attentive & ~BIT(k); unvouched = BIT(k); promised[k] = 1;
  if
  :: tip[k] = ENTRY(0, OPENING)
  :: IN(0, CHAIN(tip[k])) -> tip[k] = ENTRY(0, INTENT)
  fi
}

#define VOIDS(v) (IN(v, lineage[t]) && doubtful[v] && epoch[TERM(base[v])] <= epoch[u] && epoch[u] < epoch[v])
#define DOUBTED(v) (IN(v, lineage[t]) && doubtful[v] && u < v)
#define MUST_KNOW (!DOUBTED(1) && !DOUBTED(2) && !DOUBTED(TERMS - 1) && !doubtful[t])
#define VOIDED (VOIDS(1) || VOIDS(2) || VOIDS(TERMS - 1))

inline check() {
  for (t : 0 .. TERMS - 1) {
    for (u : 0 .. TERMS - 1) {
      /* At most one term, and so one site, can write in an epoch. */
      assert(!(t != u && safe[t] >= INTENT && safe[u] >= INTENT && epoch[t] == epoch[u]));
      /* A site that takes writes has each acknowledged write of an earlier epoch, has reported it, or has said that it
         cannot know. A handoff reports nothing, so it loses nothing. */
      assert(!(safe[t] >= INTENT && IN(u, acknowledged) && epoch[u] < epoch[t]) ||
             IN(u, past[t] & (stored[site[t]] | reported)) || VOIDED);
      /* An election that needs nobody's word knows of whatever the other site wrote alone before it. */
      assert(!(safe[t] >= INTENT && MUST_KNOW) ||
             !(u < t && alone[u] && site[u] != site[t] && IN(u, acknowledged)) || IN(u, past[t]) || VOIDED)
    }
  }
}

active proctype world() {
  byte t, u;
  atomic { phase[0] = open; epoch[0] = 1; length[0] = OPENING; safe[0] = OPENING; backers[0] = 7 }
  do
  :: atomic {
       if
       :: terms > 0 -> t = 0; do :: t < terms - 1 -> t++ :: break od; term_steps()
       :: MAY_BEGIN -> if :: u = 0 :: u = 1 :: u = 2 fi; if :: stand(EAST, u) :: stand(WEST, u) fi
#ifdef WIPE
       :: !wiped -> if :: wipe(0) :: wipe(1) :: wipe(2) fi
#endif
#ifdef SNAPSHOT
       :: !wiped -> if :: put_back(0) :: put_back(1) :: put_back(2) fi
       :: unvouched -> t = unvouched / 2; wipe(t); unvouched = 0
#endif
#ifdef ALONE
       :: terms < TERMS -> if :: go_alone(EAST) :: go_alone(WEST) fi
#endif
       fi;
       d_step { check(); t = 0; u = 0 }
     }
  od
}
