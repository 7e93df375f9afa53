# A switch said that a blob store had restarted, though none had

**How it showed.** Once, on an overloaded `ha` lab, a switch aborted with that reason.

**Cause,** read from the code. A body store gives no sign of a restart, so the drain counts any silence as one. `Trust.continues` is false for a store that does not answer its last look in time.

**Fix.** The abort is right, since a store that does not answer proves nothing. Only the message changed: it now says that the store fell silent or went back. A switch [now checks such a store again](../sick-machines.md).
