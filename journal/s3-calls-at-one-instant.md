# Making each S3 call take effect at one instant

## The problem

A put or a delete at the S3 gateway is one write of the guard's, and so is atomic. A copy and a completion are a read, some work and then a write. An independent check showed four ways in which another call got between those steps (K184 to K187), three of them with no fault.

## A copy

| Option | Why not, or why |
| --- | --- |
| Lock the key in the gateway. | A site has several gateways, and guards beside them. |
| Make every copy conditional on its destination's version from before it read the source. | It would also order two copies that cross. But a large copy onto a busy name would never end, and a condition on a lost key is unavailable, so a backup could not be copied over a lost file. |
| Make only a copy onto itself conditional, on the version that it read, and read again when that fails. | Chosen. Each key then has one order. S3 promises none across keys. |

## A resend

The first guess was to ask for an earlier try before reading the source. That is wrong after an incomplete failover: nothing can then rule out a try at the other site, so every resent copy would get 504, though the guard takes such a write if the key is unchanged. So the gateway makes the call as usual, and asks only before it would refuse.

The second guess was to ask by sending an empty put whose condition cannot hold. It needs no new code in the guard, but it puts an intent in the journal. A failover could list that as a lost write of no bytes, and offer it as a conflict's stranded side. `Guard.earlier_put` uses the database's preview instead, which journals nothing.

A completion's ETag follows from the parts that it names. With that ETag in its idempotency key, any gateway can answer a resend, and the gateway's memory of completed uploads could go. A copy's ETag is in the revision that it made. Once that is collected, the answer is a success with no ETag: 504 would call a known outcome unknown.

## An abort

Cancelling the completion was rejected, since its write may be past the point of no return. The abort waits for it instead.

## What is left

- A copy's resend that reaches another gateway while the first try is still reading can be refused, and the first try then takes effect.
- Checksums are checked and echoed, and not stored.
- A put is dated by its gateway's clock, so skew between gateways can give newer bytes an older date.

## The check

tests/adoption/s3_histories.py has a model of one file. Garage and the gateway give one client the same answers, and the model explains them. Four clients then race at the gateway, and resend three calls in ten. Some order must explain every answer.
