# On MariaDB, writes under LOCK TABLES failed

**Found by** an independent, model-run test of the SQL databases.

**How it showed.** Updates failed with error 1442, and a dump loaded none of its 100 rows.

**Cause.** Apparently MariaDB's own bug, met when several triggers name one table.

**Fix.** The triggers call one procedure. They ignore its absence, since a default dump omits procedures.

**Test.** `WithAndWithoutTest.aWriteEndsTheSameAndItsKeyIsDropped`.

**Cost and limits.** A call for each key. A prototype took half as long again for bulk updates; the final SQL was not timed.
