# Checking the protocol with a model

## The problem

Drills and the simulator sample interleavings. Some faults need four or five rare events in one order, above all those in
which an operator lets a site go on alone. We wrote the Spin models from the code as it was built, and reviewed the code
while doing so.

## What reading the code found

| Hole | Effect |
| --- | --- |
| A delete under `If-Match: *` covered only the version that it had previewed. | A write in between could be read after the delete. |
| A failover judged its doubt from its first look at the keepers, not from those that promised. | Writes made alone were dropped from a report that said it was complete. |
| A keeper counted as attentive after any append, even one that left a gap. | The same. |
| A takeover did not need its own site's keeper after the others had been stopped. | An epoch number was used twice. |
| A writer told to go on alone took the next epoch number. | Both sites could write in one epoch. |

## What the model found after those were fixed

| Hole | Effect |
| --- | --- |
| An election could outbid a site that wrote alone, having heard its epoch number but none of its entries. | Acknowledged writes were dropped without a finding. |
| A site could win a blind epoch without its own keeper's promise. | It could pick the same number again. |

All but the first of the seven need a site that goes on alone. Neither reading nor the model found a hole in the handoff,
its abort, or a failover with two places running.

## What failed

- The first lease model had a clock, with two ticks to a lease, and separate requests and replies. It passed 20 million
  states without ending. Only the order of two expiries matters, so one step that ends a keeper's grants replaced the
  clock, and 1.5 million states remain. Real durations are left to a seeded test of the real classes.
- The first epoch model let a row commit at any time after its intent was safe. Committing at once is the worst case. That
  and two smaller merges cut 4.5 million states to 1.6.
- Five of the first broken variants gave no counterexample. One was a mistake in a macro. Another showed that a property
  was missing: nothing checked a report's claim to be complete. Two were covered by a second safeguard, and one needs more
  epochs than the bound allows. A model with no such variants would have passed while checking less than it said.
- With a fourth attempt to open an epoch, the checker found a trace in which a scribe, already standing for election when
  its own site was told to go on alone, wins with the other two places after they restart. An election gives up within
  seconds, so we made that an assumption instead of a rule.
- At that bound it also finds a report that wrongly claims to be complete, after two failovers that both miss the keeper
  of a site that wrote alone. Requiring a failover to have its own place's promise should close it, at the price of
  refusing one while that keeper is down. It is still open, and [the manual](../docs/development/model.md) describes it.

With a fourth attempt and a site that writes alone, the search found one more trace: the lone site's own keeper goes
silent, the operator fails over to that site and then away from it, and the last report claims to be complete. A failover
now always needs its own place's promise. The three-attempt searches pass with that rule; the larger one was not rerun.
