# Naming a fleet emptied its kept caches

**Found by** an independent, model-run test of the operator's tools.

**Showed as** 0 of 200 entries reattached after the step that the manual advises.

**Cause.** A file recorded its fleet's name, or else its controllers, and had to match.

**Fix.** A named server also takes a file that it wrote unnamed, under the same controllers.

**Cost.** None.

**Test.** `CacheMemoryTest.namingTheFleetKeepsItsCache`.
