# A queued eviction waited behind the app's busy pool

**Found by** an independent, model-run test of the Spring, HTTP and gRPC fixes.

**Showed.** Other instances gave the old value for 16.8 s.

**Cause.** [An earlier fix](full-database-freezes-app.md) deleted the second pool, so the queue waited in line with the app's requests.

**Fix.** The queue takes a connection of the app's only if one is idle, and otherwise a spare. The spare is kept open, since a busy pool and a full database come together. It logs in through the app's own driver, with the password of that moment, and no thread of the app's waits for it. So the two bugs of the old second pool stay fixed.

**Cost.** One more connection for each instance. If the spare is lost, logins are refused and the pool is busy, an eviction still waits for the pool.

**Test.** `LateEvictionsTest.anEvictionDoesNotWaitForABusyPoolOrForALogin`.
