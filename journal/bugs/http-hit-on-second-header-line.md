# A cache's hit on a header's second line was served

**Found by** an independent, model-run test of the HTTP and Redis connectors.

**Showed as** 118 of 118 reads stale behind two tiers of nginx, whose answers said `MISS` and then `HIT`.

**Cause.** Only a header's first line was read. So it was with `Age`, `Server`, `Tailblame-Position` and `Tailblame-Key`.

**Fix.** Every line counts. Two positions or keys that differ are refused.

**Cost.** None.

**Test.** `RepeatedHeadersTest`.
