# A switch goes back within the minute, though its controller is lost

## The problem

A switch whose new site takes no writes goes back by another switch. Its one controller did that, and only after its `resume` hooks had ended. The simulator judged the minute by the switch's own report, which a dead controller never gives.
So we first made it [time the clients](../src/siteswitch_lab/simulation/pauses.py): from the fence until a put of each kind is taken, for as long as they keep trying. Each safeguard below, taken out by itself, then breaks the minute.

| Fault | The safeguard | Not taken |
| --- | --- | --- |
| The `resume` hooks take 70 s. | The trial waits 20 s for them at most, and the rest runs beside them. | No wait at all: a hook may be what lets the trial's writes through, as with a paused pooler. Killing them: the held requests would stay held. |
| The new site's controllers die or freeze after the move. | The old site's controller tries the writes, takes the record over and goes back. | Having the scribe try them: it has no guard, and cannot check the old site. |
| The old site's controller restarts. | It is waited for 15 s, where it had 3, and a way back that was checked and not begun starts over. | See below. |

The old site acts only on a failure that an auditor of the new site reports, since silence may be a cut. It takes the record over in the new site's own database, so a controller that wakes there can save nothing.

## What failed

With no controller at the old site, we first handed the way back straight to its scribe. An independent check then stopped the old site's application and controller together, as an operator does who is emptying a site.
The writes went back to where nothing took any, and the switch called that aborted. Only a controller knows its site's guards, so that path is gone.

The same check found that a way back could start over minutes after its switch had ended, and its `after` hooks had sent the traffic to the new site. It now starts over only while the switch runs.

## What is left

Writes stay down [until a controller returns](bugs/way-back-needed-an-operator.md) if the old site has none, or if the new site loses all its guards together with all its controllers. The keepers know who holds a lease, but behind relays that is only the relays.
A `resume` hook that is slow also keeps waiting whatever requests it holds.
