/*
 * One delete, three keepers and one reader whose store may lack the tombstone.
 * It follows protocol/leases.py, guard/read/reads.py and `_acknowledge` in guard/write/writes.py.
 *
 * Each option of the loop is one atomic step, and any step may wait for ever, so every cut, crash and delay is covered.
 * Each macro that is tested with #ifdef removes one safeguard.
 */

#define TWO(a, b, c) ((a) + (b) + (c) >= 2)

/* The entries about the delete, in the journal's order. FLOOR lets readers forget it. */
#define INTENT 1
#define FATE 2
#define FLOOR 3
#define SAFE(entry) TWO(held[0] >= entry, held[1] >= entry, held[2] >= entry)

mtype = { none, committed, refused };

byte written = INTENT; /* the end of the scribe's chain */
mtype fate = none;

byte held[3];    /* the end of each keeper's chain */
bool unaware[3]; /* a grant of its own that has not run out may hide the delete */

/* The grant in flight from each keeper. A request that travels slowly only shortens its lease, so it is left out. */
bool flying[3];
bool fresh[3];   /* its lease has not run out */
byte carries[3]; /* the end of the keeper's chain */
mtype tells[3] = none;

/* The reader. */
bool lease[3];
byte seen;
mtype known_fate = none;
bool tombstone; /* the reader's store has applied the delete, and its mark says so */

#ifdef ONE_PLACE_LEASES
#define LEASED lease[0]
#else
#define LEASED TWO(lease[0], lease[1], lease[2])
#endif

#ifdef STORE_TRUSTED_BLINDLY
#define STORE_USABLE true
#else
#define STORE_USABLE (seen < FLOOR || tombstone)
#endif

#define REMEMBERED (seen >= INTENT && seen < FLOOR)
#define SHOWS_DATA (LEASED && STORE_USABLE && !tombstone && (!REMEMBERED || known_fate == refused))
#define SAYS_NOT_FOUND (LEASED && STORE_USABLE && (tombstone || (REMEMBERED && known_fate == committed)))

#ifdef NO_WAIT_FOR_READERS
#define CLEARED true
#else
#define CLEARS(k) (held[k] >= INTENT && !unaware[k]) /* once true, always true */
#define CLEARED TWO(CLEARS(0), CLEARS(1), CLEARS(2))
#endif

#ifdef UNSAFE_REFUSAL
#define MAY_TELL true
#else
#define MAY_TELL (fate == committed || SAFE(FATE))
#endif

#define ANY_TIME (i == 0) /* always true: Spin refuses a loop with no guard */

inline keeper_steps(k) {
  if
  :: held[k] < written -> held[k]++
  :: ANY_TIME -> /* Grantor.grant and Notices.lease. It replaces any grant still in flight, which is lost. */
       unaware[k] = held[k] < INTENT || (unaware[k] && seen < INTENT);
       flying[k] = true; fresh[k] = true; carries[k] = held[k];
       tells[k] = (held[k] >= FATE && MAY_TELL -> fate : none)
  :: flying[k] -> /* Holder.accept */
#ifdef LEASE_COUNTED_FROM_REPLY
       fresh[k] = true;
#endif
       lease[k] = lease[k] || fresh[k];
       seen = (carries[k] > seen -> carries[k] : seen);
       known_fate = (known_fate == none -> tells[k] : known_fate);
       flying[k] = false; fresh[k] = false; carries[k] = 0; tells[k] = none
  :: ANY_TIME -> /* Its grants run out, never later at the reader than at the keeper. */
       unaware[k] = false; fresh[k] = false; lease[k] = false
#ifdef GRANTS_FORGOTTEN_AT_RESTART
  :: unaware[k] -> unaware[k] = false /* With the safeguard, a restart only makes it wait longer, as any step may. */
#endif
  fi
}

active proctype world() {
  byte i;
  do
  :: atomic {
       if
       :: keeper_steps(0)
       :: keeper_steps(1)
       :: keeper_steps(2)
       :: fate == none && SAFE(INTENT) -> written = FATE; if :: fate = committed :: fate = refused fi
       :: fate == refused && !SAFE(FATE) -> /* A failover that did not find the refusal applies it. */
            for (i : 0 .. 2) { held[i] = (held[i] >= FATE -> INTENT : held[i]) }
            fate = committed
       :: fate == committed && SAFE(FATE) && !tombstone -> tombstone = true; written = FLOOR
       :: tombstone -> tombstone = false /* The store is restored from an old copy. */
       fi;
       i = 0;
       assert(!(fate == committed && CLEARED && SHOWS_DATA)); /* An acknowledged delete holds. */
       assert(!(known_fate == refused && fate == committed));   /* A refusal is final. */
       assert(!(SAYS_NOT_FOUND && fate != committed))          /* Only a commit hides the key for good. */
     }
  od
}
