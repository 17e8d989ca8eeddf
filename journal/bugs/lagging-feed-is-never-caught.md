# A feed that always lagged was never caught omitting changes

**Found by** an independent, model-run test of [the fix for stalled feeds](stalled-feed-is-accused.md). It was never released.

**Showed as** 196 of 200 keys that were old 90 s after a write, with `max_staleness: 10s` and a feed whose answers took 1.6 s.

**Cause.** No suspect was judged while its feed's evidence was over 1.5 s old. Under a longer bound, such a feed still renews entries.

**Fix.** A suspect is judged once the feed has vouched for 15 s past its finding, stalled or not.

**Cost.** Such a feed is caught 13 s later than in 0.7.0.

**Test.** `SpotCheckTest.aFeedThatOmitsChangesIsCaughtThoughItAlwaysLagsUnderALongerBound`.
