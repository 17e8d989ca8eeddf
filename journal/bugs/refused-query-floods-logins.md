# A broken query cost a login for each batch

**Found by** an independent, model-run test of leads from reading the code.

**Showed as** 1,646 sessions in 10 s from one server, after a column was renamed.

**Cause.** Any error but one in a row closed the connection, and the next one failed as it examined the query.

**Fix.** A connection is kept after any error that the server survives, and examines the query again at its next fetch. A login that is
refused is [not tried for every batch](full-database-fails-lookups.md).

**Cost.** None.

**Test.** `MigrationTest.aBrokenQueryKeepsItsConnection`.
