/* A process of the old writer answers no marked read that misses its client's write. See protocol/leadership.py.
 *
 * Site 0 writes in epoch 1. Site 1 takes over once, by a failover or a switch, and acknowledges a write in epoch 2.
 * One guard at site 0 has a read lease throughout, and hears of the move only if it asks. Time passes in ticks, and
 * each lease is a timer that counts them down. Keeper 1 is the new site's, and keeper 2 the witness's.
 */

#define LEAD 2
#define DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

bool promised[3], opened[3];  /* Epoch 2, at each keeper. */
byte led[3];                  /* What each keeper takes to be left of the old scribe's lease. */
byte since_cut, held, lent;   /* The scribe's: what its newest entry would give, its lease, and its longest loan. */
byte loan, since_asked;       /* The guard's: what it has borrowed, and what a reply on its way would give. */
byte earlier;                 /* The new scribe's: what is left of the old one's lease. */
bool switching, yielded, acknowledged;

active proctype time() {
end:
    do
    :: d_step {
        DOWN(led[0]); DOWN(led[1]); DOWN(led[2]);
        DOWN(since_cut); DOWN(held); DOWN(lent); DOWN(loan); DOWN(since_asked); DOWN(earlier)
    }
#ifdef RESTART_FORGETS_THE_LEASE
    :: led[2] = 0
#else
    :: led[2] = LEAD  /* The witness's keeper restarts. */
#endif
    od
}

active proctype old_scribe() {
    bool took[3];
end:
    do
    :: d_step { since_cut = LEAD; took[0] = false; took[1] = false; took[2] = false }
    :: d_step { !promised[0] -> took[0] = true; led[0] = LEAD }
    :: d_step { !promised[1] -> took[1] = true; led[1] = LEAD }
    :: d_step { !promised[2] -> took[2] = true; led[2] = LEAD }
    :: d_step {
        took[0] + took[1] + took[2] >= 2 ->
#ifdef RENEWED_FROM_THE_REPLY
        held = LEAD
#else
        held = (since_cut > held -> since_cut : held)
#endif
    }
    :: switching = true
#ifdef LOANS_NOT_RECALLED
    :: d_step { switching -> yielded = true }
#else
    :: d_step { switching && lent == 0 -> yielded = true }
#endif
    od
}

active proctype new_scribe() {
    byte other, left;
    if :: other = 0 :: other = 2 fi;
    if
    :: yielded
    :: d_step { promised[1] = true; earlier = led[1] };
       d_step { promised[other] = true; left = led[other] };
#ifndef OWN_KEEPER_IS_ENOUGH
       d_step { earlier = (left > earlier -> left : earlier); left = 0 }
#endif
    fi;
    d_step { promised[1] = true; opened[1] = true };
    d_step { promised[other] = true; opened[other] = true };
#ifndef FAILOVER_WAITS_FOR_NOTHING
    earlier == 0;
#endif
    acknowledged = true
}

active proctype guard() {
    bool owed, granted, heard;
    byte names;
end:
    do
    :: d_step { owed = acknowledged; granted = false; heard = false; names = 0 };
       if :: names = (owed -> 2 : 1) :: skip fi;
       if
#ifdef EPOCH_IGNORED
       :: names > 0 -> granted = true
#else
       :: names == 1 -> granted = true
#endif
       :: loan > 0 -> granted = true
       :: d_step {  /* The scribe answers. */
#ifdef LEASE_NEVER_ENDS
              granted = !yielded;
#elif defined(LENT_AFTER_YIELDING)
              granted = held > 0;
#else
              granted = held > 0 && !yielded;
#endif
              since_asked = (granted && !switching -> held : 0);
              lent = (since_asked > lent -> since_asked : lent);
              names = since_asked
          };
#ifdef LOAN_COUNTED_FROM_THE_REPLY
          loan = names
#else
          loan = since_asked
#endif
       :: heard = opened[0];  /* Or a quorum does. */
#ifndef ONE_KEEPER_ASKED
          if :: heard = heard || opened[1] :: heard = heard || opened[2] fi;
#endif
          granted = !heard
       fi;
       assert(!(granted && owed))
    od
}
