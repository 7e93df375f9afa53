# Puts that no keeper had stored were not marked bare

**Found by** an independent check of carried puts, on a lab (K137).

**How it showed.** With every keeper full, six uploads were acknowledged without `Lorewiki-Bare`, and a failover lost them.

**Cause.** The scribe called a shipment sent even when every place had refused it. At a low rate each put is the one that tries the keepers again.

**Fix.** A shipment that has ended in fewer than two places is bare. A put whose parcel is still on its way when it is answered is, as before, marked neither carried nor bare.

A second independent check found that it still waited for a silent third place. A put is now bare as soon as two places can no longer hold its parcel.

**Cost.** A parcel that reached just one place is no longer used, so that put travels as any bare one does.

**Test.** `test_every_put_that_the_keepers_refuse_is_marked_bare`, in tests/simulation/test_parcels_in_recovery.py.
