# A writer that could not insert its evictions left stale values when it crashed

**Found by** the project itself, as a known issue.

**Showed.** A value that was loaded just before the writer's flag fell was never dropped.

**Cause.** Readers dropped their entries while the flag was up, but not after it. The writer may have written again since the last drop.

**Fix.** They drop once more after the flag falls.

**Still open.** The flag rises a second after the first refused eviction, and a crash before that tells nobody.

**Weighed, not built.** Holding the commit until readers had seen the flag would stall the app's writes for over a second whenever the table is locked. PostgreSQL's `NOTIFY` needs no right and commits with the write, but a stuck listener can fail other writers, and poolers lose it.
Readers could check their own right, which covers only instances that share a user.

**Cost.** One more drop.

**Test.** `AppSetupsTest.whatIsLoadedJustBeforeTheUnsentFlagFallsIsDroppedToo`. `aWriterThatCrashesAsItsFirstEvictionIsRefusedLeavesNoStaleValue` is expected to fail.
