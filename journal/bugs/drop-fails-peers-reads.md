# A drop on one server made plain reads time out on the others

**Found by** an independent, model-run test of the core. It was never released.

**Showed as** 6% of plain reads failing on servers that were sent no drop, with a 350 ms backend and a hot key that was dropped a few times a second.

**Cause.** A home took a peer's drop as its own, so its misses skipped every cache and could not join a fetch in flight.

**Fix.** A peer's drop only ends the entry's renewal; see [drop-misses-other-servers](drop-misses-other-servers.md).

**Cost.** None.

**Test.** `DropNewsTest.aHotKeyThatIsDroppedOftenStaysAHitElsewhere`.
