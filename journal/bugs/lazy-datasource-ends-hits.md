# A proxy around the pool kept every entry under 2 s

**Found by** an independent, model-run test of the Spring, HTTP and gRPC fixes.

**Showed.** With a `LazyConnectionDataSourceProxy` bean, no entry was renewed.

**Cause.** Two `DataSource` beans were taken for two databases.

**Fix.** Beans that unwrap to one pool, with no routing, are one database. A transaction's connection is looked for under its manager's own source, which may be either bean.

**Cost.** None.

**Test.** `AppSetupsTest.aPoolAndItsProxyAreOneDatabase`.
