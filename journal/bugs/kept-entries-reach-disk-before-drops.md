# Kept entries were used before the server had joined its pool

**Found by** a model-run test of the disk. A server wrote its kept entries to disk while its feed replayed, and then served up to 923 of 6,000 dropped values from there. In `spring-start-serves-dropped-values`, a bean read 50 of 50 as its app started.

**Cause.** Kept entries started as usable, and only joining the pool withheld them.

**Fix.** They start withheld, and only [the quarantine](../quarantine.md) releases them.

**Cost.** A server that stops pooling discards its cache once.

**Test.** `QuarantineTest.keptEntriesAreNeitherServedNorWrittenToDiskBeforeTheServerJoinsItsPool`.
