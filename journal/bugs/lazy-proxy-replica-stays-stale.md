# A value from a lazy proxy's replica stayed stale

**Found by** a model-run test of plain Spring apps.

**Showed.** With a lag of 5 s, every read was old for the 20 s watched.

**Cause.** Only an `AbstractRoutingDataSource` was known to route.

**Fix.** A `LazyConnectionDataSourceProxy` with a read-only source counts too. So does a second `DataSource` bean that has a watched table. Trying a read-only connection was dropped: behind a transaction-aware proxy, that could be the app's own.

**Cost.** Such caches last under 2 s. The start connects once to each other `DataSource` for each watched table.

**Test.** `PlainManagersTest.aCacheWhoseValuesMayEndUnheardHitsButDoesNotLast`.
