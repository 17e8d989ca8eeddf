# After a failover to a slower clock, every pooled session was ended

**Found by** a model-run reading of the PostgreSQL connector, and shown by its test. It was never released.

**Showed as** a connection that ended 100 sessions and then gave up, until the new primary's clock had passed the time of a removal.

**Cause.** Sessions from before [a default was removed](pooler-keeps-removed-default.md) are ended, and that time came from the old
primary's clock.

**Fix.** A new connection moves that time back to the present if it lies ahead.

**Cost.** The sessions that are open by then are ended once.

**Test.** `DefaultsTest.aFailoverToAServerWhoseClockIsBehindDoesNotCondemnEveryNewSession`.
