# A clean stop failed lookups on the other servers

**Found by** an independent, model-run check of clients' requests under faults.

**Showed as** 5 to 9 timed-out pages at each stop, with a 300 ms backend.

**Cause.** A leaving server started fetches for peers to the very end, and then cut its links.

**Fix.** After the handover it starts no more, and waits out those that it took on.

**Cost.** A stop takes up to one deadline longer.

**Test.** `SickHomeTest.lookupsAreServedWhenTheHomeStopsCleanlyDuringSlowFetches`.
