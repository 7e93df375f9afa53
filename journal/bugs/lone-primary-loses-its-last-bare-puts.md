# A lone primary that loses its disk takes its last bare puts with it

**Found by** the drill `restarted-replica --replication journal`, which fails three rules.

**How it showed.** A primary dropped its frozen replica, acknowledged writes alone, and lost its disk. In the run that we traced, three pages and one file stayed rolled back after the give-up.

**Cause.** Drills carry no puts unless they are told to. All four were acknowledged as bare, within 0.25 s of the primary's last acknowledgement. Their rows were then only on that disk: the replica was frozen, no parcel existed, and the standby's auditors fetch a row only after its outcome is safe.

**Fix.** None is possible once such a put has been acknowledged. With the default `carry_bytes`, an independent check lost nothing in four tries. The guarantees now name this assumption. The drill is unchanged, so it still fails in that form.

**Test.** The drill.
