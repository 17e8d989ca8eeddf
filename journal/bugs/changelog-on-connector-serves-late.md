# A connector's value was renewed between a ChangeLog's repeats

**Found by** an independent, model-run test of the Java API.

**Showed as** half the reads giving an old price 2.05 s after a commit that came 0.3 s after its announcement, with a PostgreSQL source and the app's own log.

**Cause.** Only the app's own code was kept from [renewing a key that had just been named](known-S3-change-before-commit.md).

**Fix.** That is now one wrapper, for any source. At first it was used only where the feed was the app's own object, so a log that was read through a `FeedServer` or a relay still had the fault. A log now marks its answers as provisional once it has been told of a change that may have yet to commit, and relays pass that on.

**Cost.** One more fetch of a key that is read within 2 s of its change. Format 2 of the feed's link has a bit for the mark, so a relay from 0.5.0 leaves it out.

**Test.** `UnsettledValuesTest.aConnectorsValueIsNotRenewedBetweenTheRepeats`, and `ProvisionalTest`.
