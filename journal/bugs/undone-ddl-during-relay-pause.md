# DDL that was undone between two rounds left wrong values

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 897 of 900 keys staying stale after a partition, a policy or a role's grant came and went while the relay was paused.

**Cause.** The fingerprint sums the catalog rows that exist now, and a row that came and went leaves no trace.

**Fix.** Only the fetch is sure to be there at the time, so each batch takes a `CatalogSum` of such rows. Its values are renewed only if the
slot's name holds the same sum. That needs no pause to be short. The sum leaves out casts, collations, operators that the query only
implies, and the owner of the database. It is also taken just before the query, not with it, so a change that commits between the two is
missed for that one batch, if no relay sees it either.

**Tried and failed.** Not built: resetting after any long gap between rounds would drop everything at each stall, and miss a quicker
undoing.

**Cost.** About 0.2 ms of the database's time for each batch, and 2 ms through a pooler, where it is planned each time; with 1,000
partitions, 1 and 3 ms (version 15, `pgbench`, one run each on a busy machine). Making or dropping an object that is named like a word of
the query drops all entries.

**Test.** `UndoneChangeTest`, with eight kinds of change.
