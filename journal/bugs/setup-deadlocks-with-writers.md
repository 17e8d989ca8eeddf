# The set-up deadlocked with writers of two watched tables

**Found by** an independent, model-run test of the SQL databases. 10 of 10 runs deadlocked, and some of the app's transactions were aborted.

**Cause.** It waited for one table without limit while it held another.

**Fix.** It waits for less than `deadlock_timeout`, lets go, and tries again with the busy table first.

**Cost.** It gives up after 30 s. A writer that has already waited most of a second for something else could still be caught in the brief cycle.

**Test.** `HarmlessSetupTest.aWriterThatHoldsOneWatchedTableMayGoOnToTheOther`.
