# A tenant's MySQL database stayed stale

**Found by** a model-run test of plain Spring apps.

**Showed.** 86 of 86 reads were old, in a database that the app chose with `setCatalog`.

**Cause.** Namesakes of a watched table were looked for only on PostgreSQL.

**Fix.** They are looked for in MySQL's other databases too.

**Cost.** One query of `information_schema` twice a second for each watched table. A user who can also read a test copy of the table gets values for under 2 s, and the log says why.

**Test.** `AppMysqlTest.aWatchRenewsNothingThatAWriteMayFailToName`.
