# On a tmpfs of the cache's own size, no policy was saved

**Found by** an independent, model-run test of the operator's tools. It was never released.

**Showed as** a policy that went from 1 to 0 at a clean restart with no controller and no `--state`.

**Cause.** The cache and the room for its trailer took the whole tmpfs.

**Fix.** 128 KB of the trailer's room is left free.

**Cost.** If something else fills the tmpfs, the trailer has that much less room, out of at least 4 MB.

**Test.** `CacheMemoryTest.aTmpfsOfTheCachesOwnSizeHasRoomForItsPolicy`.
