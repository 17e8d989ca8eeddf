# A stray entry made a server delete its own cache

**Found by** an independent, model-run test of leads from reading the code.

**Showed as** 500 of 500 keys fetched again, with a folder named `old.cache` beside the file.

**Cause.** An error over another file came out of the sweep, and any error at the start deletes the server's own.

**Fix.** The sweep logs such an entry and goes on.

**Cost.** None.

**Test.** `CacheMemoryTest.anEntryThatCannotBeOpenedIsPassedOver`.
