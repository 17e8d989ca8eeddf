# A write in a second GTID domain stopped a parallel replica

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** The replica stopped with error 1032.

**Cause.** The seal's deletion, in the usual domain, overtook the insertion.

**Fix.** Such a writer records a loss instead. See [which rows the seal may delete](../mysql.md#which-rows-the-seal-may-delete).

**Test.** `WithAndWithoutTest.noSealFollowsAWriteInAnotherGtidDomain`.

**Cost and limits.** Such a write drops all the backend's entries.
