# Puts that never committed stay open, since a failover asks only once for their parcels

**Found by** seed 7401778 on 052c61db, with `--carry all --repair`. **It is not fixed.** It is not new: the script below fails on e0c9c319 too.

**How it shows.** Every rejoin ends `needs_attention`, with three keys `maybe_lost` and open, though no store or keeper lost data and the failover was complete.
None of their four puts had committed. Nothing is lost and no answer is wrong, but such a key is unavailable until it is written again or given up.
When the simulator's operator is let run `reconcile --give-up-on west`, the seed passes every check.

| Time | What happens |
| --- | --- |
| 20.9 s | West, the writer, is cut off. Four early puts get their intents, and no keeper gets their parcels. |
| 23.4 s | All three places lose power, and their keepers reboot. |
| 29.3 s | The link from the witness to east is cut, until 33.0 s. A failover opens epoch 1010 at east. |
| 29.9 s | East's auditor asks east's keeper for the parcels. It has none, but has not finished its refill, so its denial does not count alone. |
| 33.5 s | The auditor has had no answer from the witness. West's keeper denies the parcels, which makes one place of the two that are needed. The puts are recorded as presumed. |
| 34.0 s | East's keeper has finished its refill, and would now deny them too. |

**Cause.** `fetch_parcels` rightly calls the puts unsure: east's disk may be old, and the silent witness may hold the other copy. `loss_of_open` then records each as `certain`, with the origin `UNCONFIRMED`.
That is final. `with_nothing_stranded` never closes a certain loss, and `never_safe` is asked only about an incomplete failover's puts. So the product keeps a doubt that the keepers could have ended half a second later.

This is the second row of [what cannot be settled](rebooted-keepers-need-a-give-up.md#what-cannot-be-settled), and the guarantees allow it for a put that was in flight when two places failed.
The checker's `leaves_only_puts_in_doubt` is stricter. Outside a void range it excuses an emptied place, and not a silent one.

**To reproduce it,** with the helpers of tests/simulation/test_rebooted_keepers.py. Without the isolation, the rejoin ends `done`.

```python
async def fail_over_past_a_silent_witness(scene):
    scene.intercept(Ship, lambda *_: asyncio.Event().wait())
    with contextlib.ExitStack() as delays:
        async with power_cut_under_a_put(scene, "east", "west"):
            delays.enter_context(scene.faults.hung(scene.world.storage.sites["east"].servers["rows"]))
            delays.enter_context(mock.patch.object(Depot, "refill", refuse))
        delays.enter_context(scene.faults.isolated("witness"))
        await scene.operator.order(Failover("west"))
    await asyncio.sleep(10)
    assert (await scene.operator.order(Rejoin("east"))).outcome == "done"
```

## What a fix would take

| Option | Verdict |
| --- | --- |
| Ask the doubtful keepers once more before deciding | It might mend this seed by luck of timing, and would not mend the script. |
| Have the failover wait for the witness | A dead witness would keep writes down. |
| Excuse any rebooted keeper in the checker | That would hide [the last bug of this kind](emptied-keeper-not-heard.md). An excuse must know who was silent when the parcels were sought. |
| Ask again once every place answers, and close the puts that were never safe | The real fix. A loss must say that it is presumed only for want of its parcel, and the keepers must not erase that parcel until then, since `never_safe` can say nothing below `delivered_through`. It changes the protocol, and needs its model. |
