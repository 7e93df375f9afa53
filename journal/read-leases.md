# Deletes ride on read leases

## Problem

No read that begins after a delete was acknowledged may show the data, at either site. The standby's rows may be 30 s
behind, and a delete may not wait for them. A site that is cut off must stop serving by itself.

## Options

1. **Renew a lease only for a holder that has applied every delete.** This is the obvious rule. At 100 deletes a second
   and an 80 ms round trip, a far holder is always about eight deletes behind, and never gets a lease. Dropped on paper.
2. **Push each delete to each holder and wait for its reply.** The witness hears at 40 ms, the holder at 80, the witness
   again at 120 and the writer at 160, but up to 80 ms more when a poll is already in flight: three round trips.
3. **Let the grant carry the deletes.** A holder takes them in before it uses the lease, so only *earlier* grants can
   hide a delete. A holder learns from its nearest keeper and confirms to all, since a position in the chain means the
   same everywhere.

We built the third. A delete took 172 to 179 ms on an idle lab, and a median of 184 ms under 2,000 writes a second.

## Forgetting deletes

A holder cannot remember deletes for ever. Each store keeps its own mark of the deletes that it has applied, beside the
data, and returns it with every answer. The holder forgets up to a floor, and believes no answer whose mark is below
that. One comparison then covers four cases that we first listed as separate features: a lagging database, a restored
one, a cache node that was paused, and one that came back empty.

When a writer cannot evict a key from a cache node, it raises that node's floor through the journal and waits as a delete
does. The node is emptied before anyone trusts it again. We considered a time-to-live on the node instead, and dropped
it because it rests on the node's wall clock.

## What went wrong

- With a one-way cut, a holder keeps asking and never hears. Each grant would hold every delete for a full lease, for
  ever. A keeper now stops granting to a holder that has not confirmed for 0.8 s.
- `DELETE` with `If-Match: *` first covered only the version that it had previewed. A put that committed in between
  would have outlived the delete at the standby. Review caught it before any test did.
- The event loop's clock is cached for each turn, so a process frozen in mid-turn would wake believing in its lease.
  Leases read the kernel's clock instead.

## Left open

Holders talk to every keeper, at most 33 times a second each. With 12 holders and the standard load a keeper used 17 to
34% of a core. That will not reach 500 machines without a tier of relays.
