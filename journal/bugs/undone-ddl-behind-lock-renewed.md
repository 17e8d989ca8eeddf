# A fetch that waited for a migration's lock was renewed after the DDL was undone

**Found by** an independent, model-run test of the fixes to the PostgreSQL connector.

**Showed as** 100 of 100 rows that exist being "not found" for all of the 12 s watched.

**Cause.** The [first fix for undone DDL](undone-ddl-during-relay-pause.md) summed the catalog only before the query, which then waited for the lock and ran on the changed one.

**Fix.** A fetch sums the catalog after its query too, and its value is renewed only if both sums are the feed's.

**Cost.** The second sum, which that page includes.

**Test.** `UndoneChangeTest`.
