# Two backends' set-up in one transaction blocked writers for 30 s

**Found by** an independent, model-run test of the fixes to PostgreSQL's set-up. The slowest write took 31 s, and the SQL failed. This was never released.

**Cause.** The second script retried against writers who were waiting for the first script's locks.

**Fix.** A script that finds a session waiting for its transaction makes one last try, and then fails with the cure.

**Cost.** Such a migration still fails, though whole and within a second. One statement for all of a database's backends would let it succeed, and has not been tried.

**Test.** `HarmlessSetupTest.theScriptGivesUpAtOnceIfAWriterWaitsForAnEarlierLockOfItsTransaction`.
