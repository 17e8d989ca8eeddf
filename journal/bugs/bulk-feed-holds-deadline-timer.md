# A bulk write at one backend makes other backends' callbacks late

**Found by** an independent, model-run test of the Java API and the connectors.

**Showed as** 60 of 1,000 lookups ending after 600 ms, the last at 1.4 s, while a script wrote 1.5 million keys to a Redis whose feed the app read itself. They were lookups of a
backend that was down, and had only callbacks. A caller that blocks fails its own overdue misses.

**Cause.** A feed in the same process answers at once, so its changes are applied on the thread that asked. That is the timer's, which also keeps the deadlines.

**Open.** No fix was tried. It needs a thread for applying changes, or a change that is applied in steps.

**Test.** `BulkChangeTest.anotherBackendsLookupEndsWhileABulkChangeIsBeingApplied` is expected to fail. It holds one key, so a fix by steps would need many slow keys in its place.
