# DDL that was undone between two rounds left wrong values

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** 897 of 900 keys staying stale after a partition, a policy or a role's grant came and went while the relay was paused.

**Cause.** The fingerprint sums the catalog rows that exist now, and a row that came and went leaves no trace.

**Fix.** Only the fetch is sure to be there at the time, so each batch takes a `CatalogSum` of such rows, before and after its query. Its
values are renewed only if the slot's name holds the same sum. On a busy connection, one batch's last sum is the next one's first, for 10
ms. The first sum left out collations, casts of the user's own types, operators that a query only implies, a second path to a role, and the
database's owner. It now has them all.

The sum is also part of the epoch. Otherwise a relay that was paused in mid-round could carry a reader past another's reset.

**Left open, and [since closed](grant-within-one-fetch.md).** A grant or a name that comes and goes between one batch's two sums, and is missed by the relay's rounds too. A change to a table
cannot, since the batch holds its lock. The catalog afterwards is the same as if nothing had happened. Only PostgreSQL's statistics count
such rows, and a grant showed there 10 s late (version 15). They count the whole catalog too, so a relay that heeded them would drop all
entries at any temporary table or new login role. A third sum, or not renewing a fetch that waited for a lock, would only narrow the gap, so
neither was built.

**Tried and failed.** Summing only before the query: a fetch that waits for the DDL's lock has its sum by then. Resetting after any long gap
between rounds was not built, since it would drop everything at each stall, and miss a quicker undoing.

**Cost.** About 0.2 ms of the database's time for each sum, and 2 ms through a pooler, where it is planned each time; with 1,000 partitions,
1 and 3 ms (version 15, `pgbench`, one run each on a busy machine, before the last kinds were added). Making or dropping any cast or
operator, or an object that is named like a word of the query, drops all entries.

**Test.** `UndoneChangeTest`.
