# A start deleted the live cache of another fleet's server

**Found by** a model-run search for races.

**Showed as** That server fetched 500 of 500 keys again after a crash.

**Cause.** A link to a server's last cache names only a path, which a namesake had since taken. A namesake that found the file locked deleted it too.

**Fix.** A server that has sealed a file deletes other fleets' links to it. A locked file is left if its links are another fleet's. File names are unchanged, so kept caches still open.

**Left.** Two servers with one id, no controllers and at most one fleet name look like one server that has moved, and still end each other's caches.

**Cost.** None known.

**Test.** `CacheMemoryTest.aNamesakeInAnotherFleetThatOnceHadTheFileEndsNothing` and `aNamesakeInAnotherFleetLeavesAFileThatIsInUse`.
