# A full tmpfs cost a server its kept cache

**Found by** reading the code, in a model-run review of the server.

**Showed as** 0 of 200 entries kept, when another program had filled the tmpfs between a stop and a start. And 0 of 200 after a larger server had deleted the file and still had no room.

**Cause.** The capacity was cut to fit what was free, so it could differ from the file's. The sweep compared a server's need with the tmpfs's whole size, not with what it could free.

**Fix.** The tmpfs's size decides the capacity. Others' files are deleted for space only if that makes enough.

**Cost.** A cache that starts with no room for its layout is kept only if there is room at the stop. The log says so.

**Test.** `CacheMemoryTest.aTmpfsThatIsStillFullAtTheNextStartGivesTheCacheBack` and `aCacheIsNotDeletedForOneThatStillWouldNotFit`.
