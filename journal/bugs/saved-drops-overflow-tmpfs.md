# Saved drops outgrew their room in the tmpfs, and a clean stop lost the whole cache

**Found by** an independent, model-run test of the fix of [restarted-dropper-forgets-drops](restarted-dropper-forgets-drops.md), which caused it. It was never released.

**Showed as** "No space left on device", and 0 of 5,000 entries reattached, in a tmpfs of just the cache's size after 40,000 drops of 120-byte keys.

**Cause.** Both logs were saved whole, in room that was reserved for the layout alone.

**Fix.** At most 256 KB of each is saved, which is about 8,000 drops of 20-byte keys. Older ones count as lost.

**Cost.** A server that had yet to hear more than that of a peer's own drops, when that peer stopped, gives up that backend's entries. Of drops held as a deputy, older ones are only passed to other deputies.
The 512 KB still share the layout's room, so a small cache in a tight tmpfs fits about five fewer busy backends.

**Test.** `DropNewsTest.theDropsThatAreKeptFitTheRoomThatIsReservedForThem`.
