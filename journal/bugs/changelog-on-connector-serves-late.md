# A connector's value was renewed between a ChangeLog's repeats

**Found by** an independent, model-run test of the Java API.

**Showed as** half the reads giving an old price 2.05 s after a commit that came 0.3 s after its announcement, with a PostgreSQL source and the app's own log.

**Cause.** Only the app's own code was kept from [renewing a key that had just been named](known-S3-change-before-commit.md).

**Fix.** That is now one wrapper, for any source whose feed is the app's.

**Cost.** One more fetch of a key that is read within 2 s of its change.

**Test.** `UnsettledValuesTest.aConnectorsValueIsNotRenewedBetweenTheRepeats`.
