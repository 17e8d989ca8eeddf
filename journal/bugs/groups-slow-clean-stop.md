# One group change made a large cache's clean stop slow

**Found by** an independent, model-run test that followed up earlier leads.

**How it showed.** With 100 million entries, a clean stop took 31 s, where the manual allows 20.

**Cause.** A stop writes the groups' changes into their entries. It copied and hashed every entry's key, on one thread for each size of entry.

**Fix.** It reads only the keys of entries that are older than a group's change, copies none, and shares runs of entries among all cores.

**Test.** `ArenaStoreTest.restampingReadsOnlyTheKeysOfTheStampsThatAreAccepted`. It times nothing, and uses a method that the old code lacks.

**Cost.** None.
