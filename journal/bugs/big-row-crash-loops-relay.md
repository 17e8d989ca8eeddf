# One large row ended the relay, and again at each restart

**Found by** an independent, model-run test of the PostgreSQL connector.

**Showed as** `OutOfMemoryError` in 4 starts of 4, after one update of a 250 MB row whose large column the query did not read.

**Cause.** The driver reads each replication message into one array. This one held the old and new row in hex, a gigabyte, and a lasting
slot replayed it.

**Fix.** `WalStream` speaks the replication protocol on the driver's connection, and `PgOutput` reads a message as it arrives. Only keys are
held, so the row's key is named as usual.

**Cost.** The driver has no public way to its stream past TLS, so one protected field is read by reflection. A driver without it gets no
feed, and the log says so.

**Test.** `LargeMessageTest.aLargeMessageIsNeverHeldInMemory`.
