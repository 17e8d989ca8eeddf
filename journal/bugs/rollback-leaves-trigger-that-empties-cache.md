# After a rollback, a leftover trigger emptied the cache

**Found by** a model-run test of this release's fixes, before it was released. 100 unwritten keys cost 700 fetches during 60,000 other writes.

**Cause.** The new trigger on inserts shared a function that 0.9.0's SQL replaces with one that names every key.

**Fix.** That trigger now has the name that 0.9.0's SQL replaces too. A function of its own would have needed a schema of its own, which outlives the change table.

**Cost.** After a rollback, a delete by hand names every key twice.

**Test.** `HarmlessSetupTest.anEarlierReleasesScriptLeavesNoTriggerThatNamesEveryKeyAtInserts`.
