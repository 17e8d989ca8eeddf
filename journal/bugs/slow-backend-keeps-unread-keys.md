# A slow backend that had stopped missing kept the space of keys that nobody read

**Found by** the project's own random test of the allocator.

**Showed as** a backend of 80 ms that held 61% of the cache for 12 to 16 minutes after its keys had fallen from 2,500 to 100. Its neighbour missed about half its lookups meanwhile.

**Cause.** A backend may hold twice the space that brings its fetches within 1% of the fewest possible. With no misses, 1% of nothing is nothing, so the fading memory of the old keys' uses still counted as a use of space.

The first guess was wrong: that the key sample never aged, since it ages by misses. The curve did learn, and its ideal share was 3.5% within eight minutes.

**Fix.** That 1% is of at least one fetch in a thousand lookups, the same floor that the cost of a miss has. The space then moved within six to eight minutes, in six settings.

**Cost.** A backend may lose space that saves it under one fetch in 100,000 lookups, if another wants the space.

**Test.** `DisturbanceTest.aSlowBackendThatHasStoppedMissingGivesUpTheSpaceOfKeysThatAreNoLongerRead`.
