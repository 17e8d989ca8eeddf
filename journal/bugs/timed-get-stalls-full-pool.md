# Waits with short limits stall a full pool whose stages are stuck

**Found by** an independent, model-run test of the fixes to the Java API.

**Showed as** 315 to 1,446 of 3,000 tasks still waiting after 30 s. Each called `get`, with a limit of about 4 s, on a `thenApply` whose own code waited for the common pool.

**Cause.** Only a wait of over 5 s [marks a pool as stuck](full-pool-stalls-for-minutes.md), so its last thread sits out one limit after another.

**Fix.** `Patience` adds up the waits that run out with no success between them. Once they come to 5 s, the pool counts as stuck.

**Cost.** In a pool with no spare thread, a caller that does nothing but time out for 5 s is then refused for 5 s, as the JDK would refuse it at once.

**Test.** `StuckPoolTest.waitsWithShortLimitsDoNotEachTakeTheirTurn`. Its limit went from 12 s to 40 s, to suit a busy machine. It takes 8 s, and at least 50 s without the fix.

Its backend used to answer nothing. Later misses then failed at once, and their stages blocked the pool's own threads, which failed 6 runs of 6 on busy cores. The backend now answers after 200 ms, and 12 runs of 12 passed on two cores.
