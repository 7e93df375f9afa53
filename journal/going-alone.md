# A site that goes on alone

## Problem

Of the 16 simulator seeds that gave a wrong answer in the first release, 13 had a site that was told to go on alone. They
had been filed as "probably the void range" or "unexplained". They come down to five faults.

| Seeds | What happened |
| --- | --- |
| 12417, 53430, 59486, 104696, 128382 | The site's keeper was behind the site's own database: it had been dead while the others carried on, or had an old disk. The failover voided every version that the keeper lacked, so the site stranded its own acknowledged writes. Their older revisions had been collected, and the keys read as absent. |
| 33058, 67536, 85724 | A lone site was stopped, the other two failed over and deleted, and the lone site came back behind a cut. Its keeper was still the only voter that it knew of, and granted read leases. |
| 120725 | The writer went on alone with a delete still open, and applied it like any failover would, underneath a conditional write that had since succeeded. |
| 7219, 118480 | A resent delete was confirmed by a lone site. Already fixed. |
| 18574, 50929 | The void range took tombstones with it. Already fixed. |

One more needs no seed: a site misses some deletes behind a cut, the other two places die, and it is told to go on.

## The keeper is behind the database

| Option | Cost | |
| --- | --- | --- |
| Refuse | Stuck for good if the others are gone. | |
| Void the rows, and replay them before opening | Every such key changes its version, and replay needs the write path that is not open yet. | |
| Scan the rows, and journal them again | A new record, a new scan, a table of exceptions to the void range, and a case for a failover that overtakes the scan. | |
| **Start the journal afresh above what the database holds whole** | A store that had not got that far is copied in full. | chosen |

None was built twice. The last reuses the path of a store that was away too long, and is 40 lines. A full copy is slow, but
this takes two places lost and the third one's keeper damaged.

What the database holds whole is its watermark, or, if its fence is open, its newest revision of that epoch: a writer has
every commit however far its auditors trail. The database also remembers epochs that an old disk has forgotten, so the
new epoch is chosen above those too.

## Missed deletes

No protocol can serve reads here and always be right. To the survivor, "both others died at noon" and "I was cut off at
noon, they deleted until one, and then died" are the same history. So the choice is only between defaults.

1. **Go on, and say so in the report.** That was the first release. A warning keeps no promise.
2. **Always refuse without a further flag.** Safe, but it asks the operator to accept a risk even where there is none, and
   a flag that is always needed is always given. Chosen in the end, since the next [proved wrong](bugs/lone-site-trusts-a-refusal.md).
3. **Refuse unless the site can show that it missed nothing.** Releases up to 0.5.0 did. A delete without this site needs both other places.
   So it is enough that one of them began to turn connections down while this site's keeper was still in step, and has
   ever since. Silence proves nothing.

A cut just before such a stop could hide a delete, but a delete that loses touch with a site's readers waits 3 s for their
leases, and the margin is 1.5 s. What remains is a fault that cuts only the keeper's own connections, in the last 1.5 s
before another place stops, followed by the loss of the third. A firewall that rejects rather than drops looks like a stop.

With no witness every delete needs both sites, so nothing is asked. A machine that loses power is silent, so after a real
double outage the flag will usually be needed. We think that right: there the operator is the only one who can know.

We also sketched making each site's keeper a lease holder, which would close the 1.5 s exactly. It adds a round of gossip to
every delete while a site is away, and makes deletes wait when a keeper dies.

## The other two restart behind a cut

Letting the simulator's operator send the *standby* on alone, which it never had, gave two writers within 18,000 seeds (238477 at
`636e129`). The old writer and the witness were restarted while cut off from the survivor, formed a majority, and went on. The election
had asked only whether the *writer* could have been told to go on alone. It now asks that of either site. The price: when all
three places lose power and the standby stays down, the operator must say so before writes reopen.

The first fix spared a *fenced* site, so that a writer and a witness could restart together after a failover with nobody's word. We
wrote a variant of the model to match, and weakened its assertion until it passed. An independent reading of that variant asked
what the assertion no longer said, and turned the answer into a three-second script: the fenced site is told to go on alone, the
other two restart behind a cut, and a delete that they acknowledge is served by the third. No seed had found it in 70,000. A model that has to be weakened is reporting a bug.

## A site that was given up on

Seed 410402 at `9cf6428`: a controller checked that its site was whole, and was frozen for 11 s before it sealed. The site had been given
up on, so the keepers collected the journal past its watermarks meanwhile, and the report called itself complete without those
writes. The scribe now checks again as it stands for election. Collection can still slip between the two, so a promotion that finds
its stores older than the journal also marks the report incomplete.

Seeds 501068 and 575970 at `ca996fb` showed the other half. A writer that has given up on its peer collects a revision as soon as its own
next one is verified. If that peer then takes over after all, the next one is lost, and undoing it at the rejoin uncovers nothing: the
old site answered "not found" for a key that the writer had. The rejoin now hands back the revision beneath each lost write. It does so only
after a failover to a site that was no member, or one in doubt, since asking for 60,000 heads across the link would slow every other repair.

A third way leads there, and [the independent check](checks/independent-check.md#what-it-found) met it: the standby's rows are restored from a backup just before
the failover. The old site had collected on marks that were true when published. In the simulator the rejoined site said "not found" while the
writer served the older revision, until the replay. A promotion that finds its rows below what was published or required now asks for the same
handing back. A key that is newer than the backup has no older revision, and is "not found" at both sites until it is replayed.

## Wrong guesses

- The first version took any timeout as "it may be running again". A call that was on its way as the peer lost power
  times out two seconds after the next one is refused, and wiped the evidence.
- An operator who is quicker than the keepers' gossip was refused. The check now waits 1.5 s for it.
- Seed 68366, "two writers in one epoch", was thought to be the checker's mistake. It was a wrong answer of another kind. A
  database that had gone backwards could not refute an open intent, so the intent was taken as committed, and its
  idempotency key with it. The write had in fact been refused, and its resend was told that it had succeeded. Such an
  intent is now *presumed*: it is fetched or reported as before, but a resend stays unknown.

## Both sites are told to go on

Seed 10000385 at `994e3bc`: west went on alone as epoch 1502 and lost power. East and the witness came back, were told to go on, and took deletes as epoch 1002.
When west restarted, the keepers adopted its chain, the writing moved with nobody's order, and west served a key that east had deleted. Which site won was decided by its name.

| Option | Verdict |
| --- | --- |
| Put the wall clock in the epoch | There are 20 bits, and wall clocks may be anything. |
| Let the running site refuse the rival chain and outbid it | Every keeper, client and lease holder takes the highest version for the newest. And the earlier site's puts would outrank the later site's deletes, since versions follow epochs. |
| Stop both sites until an operator chooses | Starting a dead machine would cause an outage. |
| **A site that has been stopped jumps five strides, and one that has not jumps one** | Chosen. `--confirm-down` is true, so whichever site is told later was stopped when the other was told. A site whose keeper has run without a break knows that it is the first. |

If both had been stopped, either may win. With a witness, one of the two then needed `--accept-missed-deletes`, and without one neither took a delete. The loser's writes are listed and replayed.

A script of four alternating orders showed a second fault. The loser's own void range covered writes that the winner had kept, and its watermarks lay above them. After the rejoin it said "not found"
for those keys. The rejoin now takes its watermarks back to where the histories parted, and sends it those writes, so that they become disputed losses and are replayed under new versions.
A failover to the loser before that rejoin voids the loser's range in the journal too, says that its report is incomplete, and leaves the listing to the next rejoin.
Sixty seeds that were steered through such orders then showed two more. The loser's own lone writes got no line if it took over before it had rejoined. And a site whose watermarks had passed a transaction that only it
knew to have committed never heard that the failover had left it out, so the sites differed for good. That needed no second order, only a forced failover. Every rejoin after a void range now takes the deletes' watermark back to the last published one.
Two more came from the same runs: losses that the loser had recorded never reached the other site if the loser took over again, and the winner had sometimes collected the row beneath a disputed write. Three are left, from 110 such seeds.
The loser's failover may have applied an open delete that the winner refused, so the sites' tombstones differ. A disputed key reads as absent for the moment until its older row is back. And one standby was once taken for restored, which we did not trace.
We considered a store call that takes a void back, which would spare the replay. But a put of the loser's could then be replayed over a later one of the winner's that has a lower version.

### Steering again, after the basis

We steered seeds 5000 to 5109 through such orders at `fd13cf7`, by giving each the detour in [this patch](variants/rival-detour.patch) 2 to 8 s into its storm. An earlier 45 had found [K15](bugs/k15-resend-overwrites-edit.md)
and [the standby that was taken for restored](bugs/rewound-rival-looked-restored.md), which are both fixed. Two of the 110 fail, so the detour is still not in the simulator.

- In 5034 a site writes alone, its database is restored, and its only keeper is then emptied. No copy or name of its puts is left anywhere. That is outside what the promises assume, and the fault menu should not draw it.
- In 5064 both sites serve the same adopted row, but only one has an old tombstone beneath it. The other had probably collected it under a later tombstone, which the rejoin then set aside. We saw no wrong read, and have not shown that none can follow.

Seed 10500193, which once listed a replaced row as `maybe_lost`, passes at `35bcc30`. The commit at which it failed is not in the history, so it cannot be replayed.
