# Waits with short limits stall a full pool whose stages are stuck

**Found by** an independent, model-run test of the fixes to the Java API.

**Showed as** 315 to 1,446 of 3,000 tasks still waiting after 30 s. Each called `get`, with a limit of about 4 s, on a `thenApply` whose own code waited for the common pool.

**Cause.** Only a wait of over 5 s [marks a pool as stuck](full-pool-stalls-for-minutes.md), so its last thread sits out one limit after another.

**Open.** It comes from [letting a stage's waiter go on](java25-stage-join-refused.md). That stays, since without it every fan-out of over 256 plain stages is refused.

**Tried and undone.** [The patch](../short-waits.patch) adds up the waits that run out with no success between them, and takes the pool for stuck at 5 s.
A model-run test then filled a pool with waits of 200 ms at a backend that takes 600 ms, with no stage stuck. 1,262 of the next 2,000 joins at a healthy backend were refused, against none before. A wait would have to count only once its lookup has ended.

**Test.** `StuckPoolTest.waitsWithShortLimitsDoNotEachTakeTheirTurn` is expected to fail.
