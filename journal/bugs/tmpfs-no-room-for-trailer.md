# A tmpfs of just the capacity lost the cache at every stop

**Found by** an independent, model-run test of the operator's tools.

**Showed as** "No space left on device" at the stop, with 64 MB of cache in a tmpfs of 64 MB.

**Cause.** Only the arena was reserved. The trailer was appended at the stop, into room that nobody had held.

**Fix.** The trailer's room is reserved at the start: 4 MB and a thousandth of the capacity. If only that is missing, it comes out of the
cache, with a warning. Stopped servers' files are now deleted when the tmpfs is short too, and not only the machine.

**Tried and failed.** At first the unused part of the reservation stayed with the stopped server's file, where the next start could not
count it.

**Cost.** That room. A trailer of over about forty busy backends may still need more than was reserved.

**Test.** `CacheMemoryTest.aTmpfsOfJustTheCapacityKeepsTheLatestCache` and `aTmpfsThatFillsMeanwhileKeepsTheCache`.
