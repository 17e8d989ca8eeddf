# Holding a ChangeLog's monitor stopped every deadline

**Found by** an independent, model-run test of the Java API.

**Showed as** a lookup of another backend that took 5.5 s to fail, while the app held the log's monitor around a commit.

**Cause.** The log locked itself, and is polled on the thread that fires deadlines. Apps had reason to lock it: a bulk append needed the next offset, which a repeat could take.

**Fix.** The log has a private lock, and an origin uses the next free offset if the one given has been taken.

**Cost.** None.

**Test.** `ChangeLogTest.anAppThatLocksTheLogHoldsUpNoReader`.
