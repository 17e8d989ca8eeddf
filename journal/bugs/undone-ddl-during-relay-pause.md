# DDL that was undone between two rounds left wrong values

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 897 of 900 keys staying stale after a partition, a policy or a role's grant came and went while the relay was paused.

**Cause.** The fingerprint sums the catalog rows that exist now, and a row that came and went leaves no trace.

**Fix.** Only the fetch is sure to be there at the time, so each batch takes a `CatalogSum` of such rows, before and after its query. Its
values are renewed only if the slot's name holds the same sum. On a busy connection, one batch's last sum is the next one's first, for 10
ms. What can still pass is a change that is made and undone between those two sums, and a few kinds that the sum leaves out: collations,
casts of the user's own types, operators that the query only implies, and the owner of the database.

**Tried and failed.** Summing only before the query: a fetch that waits for the DDL's lock has its sum by then. Resetting after any long gap
between rounds was not built, since it would drop everything at each stall, and miss a quicker undoing.

**Cost.** About 0.2 ms of the database's time for each sum, and 2 ms through a pooler, where it is planned each time; with 1,000 partitions,
1 and 3 ms (version 15, `pgbench`, one run each on a busy machine). Making or dropping an object that is named like a word of the query
drops all entries.

**Test.** `UndoneChangeTest`. What is left out is shown by `norIsItWhenTheDatabaseChangedHandsAndBack`, which is expected to fail.
