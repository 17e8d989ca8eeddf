# Running MySQL's set-up again failed prepared writes

**Found by** an independent, model-run test of the MySQL, Kafka and Redis connectors.

**How it showed.** A busy connection with a server-side prepared statement got error 1615 in 30 of 30 runs of the SQL.

**Cause.** The SQL changed the table six times in a row. The writer waited behind each change and prepared again, and MySQL gives up after three tries.

**Fix.** Each change of a trigger or procedure follows a pause of 50 ms. Pausing only for the watched table's triggers was not enough. Leaving current triggers alone would be better, but MySQL cannot make or drop a trigger on a condition.

**Test.** `SealSetupTest.preparedWritesSucceedWhileTheSetUpIsRunAgain`.

**Cost.** 0.5 s, and 0.3 s for each watched table.
