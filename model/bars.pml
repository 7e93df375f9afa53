/* A resend is refused for good while its first try is under way, with the rules of guard/write/bars.py.
 *
 * The first try is an early put, so a failover applies it if it has no outcome and its request is not remembered. It
 * may begin at any moment, at whichever site writes then. Site 0 writes until the one failover. Its database may be
 * restored once, to what the journal safely has, and a commit that is undone so is lost and reported.
 */

byte writer;
bool committed[2], barred[2];  /* In each site's database. */
bool open, upheld, restored;   /* In the journal: the first try's intent with no outcome, and the bar. */
bool safely_committed, acknowledged, refused;

inline place(site, held) {
    atomic {
        barred[site] = barred[site] || !committed[site];
#ifdef COMMIT_IGNORED
        held = true;
#else
        held = !committed[site];
#endif
    }
}

active proctype first_try() {
    byte site;
    atomic { site = writer; open = true }
    atomic {
#ifndef BAR_IGNORED
        if :: barred[site] -> goto done :: else fi;
#endif
        committed[site] = true;
        acknowledged = site == writer
    }
    atomic { if :: open && site == writer -> safely_committed = true :: else fi; open = false }
done:
    skip
}

active proctype resend() {
    byte site = writer;
    bool held = true;
#ifndef UPHELD_FIRST
    place(site, held);
#endif
    if :: !held -> goto unknown :: else fi;
#ifndef NOT_UPHELD
    atomic {
        upheld = true;
#ifndef EPOCH_IGNORED
        if :: site != writer -> goto unknown :: else fi
#endif
    }
#endif
#ifndef NO_SECOND_LOOK
    place(site, held);
#endif
    refused = held;
unknown:
    skip
}

active proctype failover() {
    atomic {
        writer = 1;
        barred[1] = upheld;
        committed[1] = safely_committed || (open && !upheld);
        assert(restored || !acknowledged || committed[1]);
        open = false
    }
}

active proctype restore() {
end:
    atomic {
        writer == 0 && !open;
        restored = true;
        committed[0] = safely_committed;
        barred[0] = upheld
    }
}

active proctype promise() {
end:
    atomic { refused && committed[writer] -> assert(false) }
}
